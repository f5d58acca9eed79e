"""A service was deleted before the backup, and created again since. After a restore and `keep` it runs on, until `keys rotate` stops it on every host.
Right: rotating the keys changes nothing that hosts run."""
import time

from harness.operations import backup, ever, expect, fleet, restore, service, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    apply(service()), must_fw('delete', 'web', '--reason', 'start again')
    backup()
    apply(service()), ship('b1')
    restore(), show('keep', '--thaw')
    time.sleep(3)
    expect('b1', ended=False)
    if not CONTROL:
        show('keys', 'rotate')
    stopped = ever('NOTHING', 15)
    time.sleep(3), tell('at the end')
    return stopped


main(scenario)
