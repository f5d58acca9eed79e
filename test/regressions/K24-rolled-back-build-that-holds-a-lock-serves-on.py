"""A bad build holds a lock that the previous one needs. After its success is rolled back it serves on every host, long past the rollback's deadline.
Right: every host is back on build 1 by the deadline, which is 30 s here."""
import time

from harness.orders import served, ship
from harness.rig import CONTROL, apply, main, need, show, start_fleet, until, web_service, with_home

LOCK = 'import fcntl; lock = open(os.environ["HOME"] + "/lock", "a"); fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)\n'
HOG = LOCK + 'import threading; threading.Thread(target=fcntl.flock, args=(lock, fcntl.LOCK_EX), daemon=True).start()\n'


def scenario():
    with_home('data')
    hosts = start_fleet()
    apply(web_service('rollout: {waves: [100], bake: 200ms, rollback_deadline: 30s}', ', replace: start-first'))
    ship(1, before=LOCK), ship(2, before=LOCK if CONTROL else HOG)
    time.sleep(3)
    need(show('rollback', 'web')[0] == 0, 'the rollback failed')
    back = until(lambda: served(hosts) == ['1'] * 3, 60)
    print('hosts serve', served(hosts))
    show('status', 'web')
    return not back


main(scenario)
