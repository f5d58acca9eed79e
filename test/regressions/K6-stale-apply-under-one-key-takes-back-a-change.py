"""Two people share the admin's key file, as after the guide. One's `apply` of an older copy takes back the other's confirmed change, and hosts lose it.
Right: it is refused without --take-back, as it is between two keys."""
import os, shutil

from harness.orders import change, operator, served, service, ship
from harness.rig import CONTROL, apply, main, show, start_fleet, until, write


def scenario():
    hosts = start_fleet()
    shutil.copytree(os.environ['FLEETWAVE_IDENTITY'], 'copy')
    other = operator('second') if CONTROL else ('--identity', os.path.abspath('copy'))
    apply(service(', env: {POOL: small}'), *other), ship(1)
    change(service(', env: {POOL: large}'))
    write('older.yaml', service(', env: {POOL: small, LOG: debug}'))
    show('apply', 'older.yaml', *other)
    until(lambda: served(hosts, '/env/POOL') == ['small'] * 3, 12)
    print('hosts have', served(hosts, '/env/POOL'))
    return 'small' in served(hosts, '/env/POOL')


main(scenario)
