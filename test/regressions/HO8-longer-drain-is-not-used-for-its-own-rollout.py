"""A store has come to need 6 s to save, so its file raises drain from 2s to 60s. The rollout of that change kills it after 2 s, and succeeds.
Right: the newest stated drain counts. CASE=removed: the new file states no drain, which should mean no kill."""
from harness.hosts import ask, main, program_log, redis_with_a_write, saver, saver_service, serves_without_the_write, small_fleet, try_apply
from harness.rig import CASE, CONTROL, until


def scenario():
    small_fleet()
    saver(6)
    redis_with_a_write(saver_service(', drain: 59s' if CONTROL else ', drain: 2s'))
    first = ask('PID')
    if not try_apply(saver_service('' if CASE == 'removed' else ', drain: 60s')):
        return False
    until(lambda: ask('PID') not in (None, first), 30)
    program_log('db')
    return serves_without_the_write()


main(scenario)
