"""A build from after the backup holds a lock. After a restore, `keep --recorded` and `rollback --stop-first` are both confirmed, and it serves on.
Right: the order stops it, and the hosts go back."""
import time

from harness.operations import AGENTS, backup, fleet, restore, served, service, ship, tell
from harness.rig import CONTROL, apply, main, show, until, write

NEEDS = 'import fcntl; lock = open("/run/flags/" + os.environ["FLEETWAVE_HOST"]); fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)'


def scenario():
    fleet()
    for host in AGENTS:
        write(f'/run/flags/{host}', '')
    apply(service()), ship('b1', before=NEEDS + '; lock.close()'), ship('b2', before=NEEDS + '; lock.close()'), backup()
    ship('b3', before=NEEDS)
    restore(), show('keep', 'web', '--thaw', *['--recorded'] * (not CONTROL))
    time.sleep(5)
    show('rollback', 'web', '--stop-first', '--reason', 'b3 holds the lock')
    until(lambda: not {'b3', 'NOTHING'} & set(served()), 45)
    show('status', 'web', lines=20)
    return 'b3' in tell('at the end')


main(scenario)
