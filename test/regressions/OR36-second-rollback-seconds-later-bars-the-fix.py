"""One operator rolls build 2 back and ships a fix. Another's `rollback`, seconds after the first, is not refused: it withdraws and bars the fix.
Right: "just after another rollback the command is refused", and hosts keep the fix."""
from harness.orders import operator, served, service, ship
from harness.rig import CONTROL, apply, main, need, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    other = operator('second', 'deploy')
    apply(service())
    ship(1), ship(2)
    need(show('rollback', 'web')[0] == 0, 'the first rollback failed')
    if CONTROL:
        show('rollback', 'web', *other)
    ship(3)
    if not CONTROL:
        show('rollback', 'web', *other)
    until(lambda: served(hosts) == ['1'] * 3, 6)
    print('hosts serve', served(hosts))
    return '1' in served(hosts)


main(scenario)
