"""Builds 2 and 3 wait at a gate. Two operators run `approve` for the oldest at the same moment, and build 3, which neither meant, goes to the last stage.
Right: only build 2 is approved, or an `approve` that names nothing is refused while several wait."""
from harness.orders import STAGES, at_once, await_rollouts, operator, served, service, ship
from harness.rig import CONTROL, apply, main, must_fw, start_fleet, until


def scenario():
    hosts = start_fleet()
    other = operator('second', 'deploy')
    apply(service(more=STAGES))
    ship(1), must_fw('approve', 'web'), await_rollouts(2)
    ship(2), ship(3)
    at_once(('approve', 'web'), *([] if CONTROL else [('approve', 'web', *other)]))
    until(lambda: '3' in served(hosts[1:]), 12)
    print('hosts serve', served(hosts))
    return '3' in served(hosts[1:])


main(scenario)
