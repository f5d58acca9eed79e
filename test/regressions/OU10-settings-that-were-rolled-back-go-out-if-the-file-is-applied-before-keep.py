"""Settings are rolled back, and so rejected, and the backup says so. After a restore the operator applies the same file again, which is the manual's first step,
and runs `keep --thaw`. The rejected settings go out to every host. With CASE=since the backup is older than the settings.
Right: they stay out until `apply --retry`. The control applies the file without a restore."""
import time

from harness.operations import backup, ever, expect, fleet, restore, service, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, show


def scenario():
    fleet(), apply(service()), ship('b1')
    if CASE == 'since':
        backup()
    file = service(env='A: bad')
    apply(file), expect('b1 A=bad')
    must_fw('rollback', 'web', '-m', 'the setting is bad'), expect('b1'), time.sleep(3)
    if CASE != 'since':
        backup()
    if not CONTROL:
        restore()
    print(apply(file))
    if not CONTROL:
        show('keep', '--thaw')
    returned = ever('A=bad', 20)
    tell('afterwards'), show('history', 'web')
    return returned


main(scenario)
