"""`rollback fleetwave-agent` early in a fleet's first upgrade bars the build that stands for the installed agents. Every later upgrade, of any binary, is refused,
and the message names no bar. Right: after `thaw` the next upgrade works. The control uses `abort`."""
import shutil, subprocess

from harness.operations import fleet
from harness.rig import BINARY, CONTROL, fw, main, must_fw, need, show, until


def scenario():
    fleet()
    first = subprocess.Popen([BINARY, 'upgrade', BINARY])
    need(until(lambda: 'wave 1' in fw('show', 'fleetwave-agent')[1], 30), 'no rollout has begun')
    print(must_fw('abort' if CONTROL else 'rollback', 'fleetwave-agent', '--reason', 'the wrong binary'))
    first.wait(), show('thaw', 'fleetwave-agent')
    shutil.copy(BINARY, 'other')
    with open('other', 'ab') as binary:
        binary.write(b'other')
    return show('upgrade', 'other', '--waves', '100', '--bake', '1s', lines=3)[0] != 0


main(scenario)
