"""A service is deleted and made again after the backup. After `keep`, `rollback` exits with 0, and sends hosts to the deleted service's build, which nobody has. They go on serving the barred one.
Right: it is refused, as without the restore. The control takes the backup after the new ship."""
import time

from harness.operations import backup, fleet, restore, service, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet(), apply(service()), ship('b1'), backup()
    must_fw('delete', 'web', '-m', 'anew'), time.sleep(10), apply(service()), ship('b2'), time.sleep(20)
    if CONTROL:
        backup()
    restore(), show('keep', '--thaw')
    if show('rollback', 'web', '--reason', 'bad')[0] != 0:
        return False
    time.sleep(25), show('status', 'web')
    return 'b2' in tell('later')


main(scenario)
