"""Two operators see build 3 fail and run `rollback` at the same moment. Both orders run: the good build 2 is withdrawn and barred too.
Right: one is refused, and hosts serve build 2."""
from harness.orders import at_once, operator, served, service, ship
from harness.rig import CONTROL, apply, main, need, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    other = operator('second', 'deploy')
    apply(service())
    ship(1), ship(2), ship(3)
    if CONTROL:
        show('rollback', 'web'), show('rollback', 'web', *other)
    else:
        at_once(('rollback', 'web'), ('rollback', 'web', *other))
    need(until(lambda: '3' not in served(hosts), 30), 'nothing was rolled back')
    until(lambda: '1' in served(hosts), 5)
    show('history', 'web')
    print('hosts serve', served(hosts))
    return '1' in served(hosts)


main(scenario)
