"""A service is created and deleted after the backup. After the restore and `keep`, `keys retire` is refused for its sake.
Right: it is accepted, as in the control, which takes the backup after the deletion."""
import time

from harness.operations import backup, expect, fleet, restore, service, ship
from harness.rig import CONTROL, apply, fw, main, must_fw, show, until


def scenario():
    fleet()
    apply(service()), ship('b1'), backup()
    apply(service(name='other', port=8081)), ship('o1', name='other'), must_fw('delete', 'other', '--reason', 'done'), expect('NOTHING', port=8081)
    if CONTROL:
        backup()
    restore(), must_fw('keep', '--thaw'), must_fw('keys', 'rotate')
    return not until(lambda: fw('keys', 'retire')[0] == 0 or time.sleep(1), 30) and 'other' in show('keys', 'retire')[1]


main(scenario)
