"""`ship --build B --key K`, after K has shipped build A, prints "Succeeded" and exits with 0. Hosts never get B.
Right: it is a different order, and is refused with exit code 4."""
from harness.orders import served, service, ship
from harness.rig import CONTROL, apply, main, must_fw, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    apply(service())
    one, two = ship(1)['release']['build'], ship(2)['release']['build']
    must_fw('ship', '--build', one, '-s', 'web', '--key', 'deploy')
    code, _ = show('ship', '--build', two, '-s', 'web', '--key', 'another' if CONTROL else 'deploy')
    arrived = until(lambda: served(hosts) == ['2'] * 3, 6)
    print('hosts serve', served(hosts))
    return code == 0 and not arrived


main(scenario)
