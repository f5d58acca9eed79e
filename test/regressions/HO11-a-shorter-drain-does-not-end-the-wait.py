"""A store with drain: 1h hangs at its stop, so its host serves nothing. A file that states drain: 2s is applied, and the host waits for the hour all the same.
Right: the newest stated drain ends the wait, as it does where none was stated."""
from harness.hosts import ask, main, redis_with_a_write, saver, saver_service, small_fleet, try_apply
from harness.rig import CONTROL, fw, need, show, until


def scenario():
    small_fleet()
    saver(0.1, hangs='1')
    redis_with_a_write(saver_service('' if CONTROL else ', drain: 1h'))
    if not try_apply(saver_service(', drain: 2s')):
        return False
    need(until(lambda: 'saving' in fw('logs', 'program', 'db', 'h1')[1], 30), 'the store was not signalled')
    back = until(lambda: ask('PING'), 50)
    print('The host serves again within 50 s:', bool(back))
    show('status')
    return not back


main(scenario)
