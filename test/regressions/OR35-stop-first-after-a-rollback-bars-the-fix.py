"""After a rollback, `rollback --stop-first` is to "order only that". If a fix has been shipped meanwhile, and waits for the bad program's lock, it bars the fix.
Right: hosts stop the bad program, and the fix is not barred; or the order is refused."""
import time

from harness.orders import served, service, ship
from harness.rig import CONTROL, apply, main, must_fw, need, show, start_fleet, with_home

LOCK = 'import fcntl; lock = open(os.environ["HOME"] + "/lock", "a"); fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)\n'
HOG = LOCK + 'import threading; threading.Thread(target=fcntl.flock, args=(lock, fcntl.LOCK_EX), daemon=True).start()\n'


def scenario():
    with_home('data')
    hosts = start_fleet()
    apply(service(', replace: start-first'))
    ship(1, before=LOCK)
    bad = ship(2, before=HOG)
    time.sleep(3)
    must_fw('rollback', 'web')
    fix = ship(3, '--detach', before=LOCK.replace(' | fcntl.LOCK_NB', ''))
    time.sleep(2)
    need(served(hosts) == ['2'] * 3, 'the bad program was not in the way')
    show('rollback', 'web', '--stop-first', *(('--rollout', bad['id']) if CONTROL else ()))
    ended = show('watch', fix['id'], '--timeout', '30s')[0]
    print('hosts serve', served(hosts))
    return ended == 3 and 'barred (rolled back by' in show('ship', 'v3', '-s', 'web', '--detach')[1]


main(scenario)
