"""A service with data is deleted, and its program does not exit at the signal. It runs on and its port stays taken, while status, hosts and doctor show nothing.
Right: they name the service until its programs have ended, or the program is ended."""
from harness.hosts import main, redis_with_a_write, saver, saver_service, small_fleet
from harness.rig import CONTROL, processes, run, show, until


def scenario():
    small_fleet()
    saver(0.1, hangs='' if CONTROL else '1')
    redis_with_a_write(saver_service().replace('name: db', 'name: ledger'), 'ledger')
    if show('delete', 'ledger', '--reason', 'test')[0] != 0:
        return False
    if until(lambda: not processes('store.py'), 45):
        return False
    print('Still running:', processes('store.py'), '\n' + run('ss', '-ltn', 'sport = :6379')[1])
    return not any(['ledger' in show(*command)[1] for command in (['status'], ['hosts'], ['hosts', 'show', 'h1'], ['doctor'])])


main(scenario)
