"""A second `rollback` is given while build 2 is still live. It waits behind the first one and the `ship` of the fix, and then rolls back and bars the fix.
Right: it is refused, since what it meant has been undone, and hosts serve the fix."""
import time

from harness.orders import at_once, operator, program, rollouts, served, service, ship
from harness.rig import CONTROL, apply, main, need, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    other = operator('second', 'deploy')
    apply(service())
    program(3), ship(1), ship(2)
    orders = [('rollback', 'web'), ('ship', 'v3', '-s', 'web')] + ([] if CONTROL else [('rollback', 'web', *other)])
    last_given = time.time() + 0.6
    at_once(*orders, apart=0.3)
    withdrawn = rollouts()[-2].get('withdrawal')
    need(withdrawn, 'build 2 was not withdrawn')
    need(CONTROL or int(withdrawn['committed']['wall_unix_ms']) / 1000 > last_given + 0.1, 'the first rollback was done before the second was given')
    until(lambda: served(hosts) == ['3'] * 3, 8)
    show('history', 'web')
    print('hosts serve', served(hosts))
    return served(hosts) != ['3'] * 3 and 'barred' in show('ship', 'v3', '-s', 'web')[1]


main(scenario)
