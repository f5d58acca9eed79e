"""A bad build with data and no stated drain hangs at its stop. After `rollback --stop-first` its host serves nothing, past the rollback's deadline and without end.
Right: the host is back by the deadline, or a file with data must state what is to happen."""
from harness.hosts import ask, main, saver, saver_service, ship, small_fleet, try_apply
from harness.rig import CONTROL, WANTED, must_fw, show, until


def scenario():
    WANTED.clear()
    small_fleet()
    saver(0.1, hangs='' if CONTROL else '2')
    if not try_apply(saver_service().replace('bake: 0s', 'bake: 0s, rollback_deadline: 45s')):
        return False
    for version in '12':
        ship('db', version)
    must_fw('rollback', 'db', '--stop-first', '--reason', 'test')
    back = until(lambda: ask('VERSION') == '1', 65)
    print('Version 1 serves within 65 s:', bool(back))
    show('status', lines=20)
    return not back


main(scenario)
