"""A service has two stages and no gate. The runbook's hotfix exits with 0, and the second stage keeps the bad build for as long as the branch must not ship.
The control has no stages."""
import os, shutil

from harness.rig import CONTROL, main, show, write
from harness.trains import all_serve, begin, begin_with_gate, freeze, land, live, order, tell


def scenario():
    begin() if CONTROL else begin_with_gate({})
    live(land('harmful', harm=1))
    freeze()
    land('must not ship', unfinished=1)
    shutil.copytree('src/app', 'out'), os.remove('out/f/harm'), os.remove('out/f/unfinished'), write('out/f/hotfix', '1')
    order('ship', 'out', '-s', 'web', '--despite-freeze')
    if all_serve('hotfix', 40):
        return False
    show('status', 'web', lines=20), show('approve', 'web'), show('thaw', 'web'), tell()
    return True


main(scenario)
