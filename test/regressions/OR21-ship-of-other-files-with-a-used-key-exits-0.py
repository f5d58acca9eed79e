"""`ship PATH --key K` with other files than K has shipped prints "Succeeded" and exits with 0, with no warning. Hosts never get those files.
Right: it is a different order, and is refused with exit code 4."""
from harness.orders import program, served, service, ship
from harness.rig import CONTROL, apply, main, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    apply(service())
    ship(1, '--key', 'deploy')
    code, _ = show('ship', program(2), '-s', 'web', '--key', 'another' if CONTROL else 'deploy')
    arrived = until(lambda: served(hosts) == ['2'] * 3, 6)
    print('hosts serve', served(hosts))
    return code == 0 and not arrived


main(scenario)
