"""`secret delete` forgets a secret that the oldest kept release uses. `history` still offers that release, and `rollback --to` it is refused.
Right: the deletion is refused, or the release is no longer offered."""
from harness.orders import WITH_SECRET, served, service, set_secret, ship
from harness.rig import CONTROL, apply, main, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    set_secret('one'), apply(service(WITH_SECRET))
    first = ship(1)['id']
    apply(service(), '--hold')
    for version in range(2, 7):
        ship(version)
    if not CONTROL:
        show('secret', 'delete', 'web', 'db')
    offered = any(first in line and 'can go to' in line for line in show('history', 'web')[1].splitlines())
    return offered and not (show('rollback', 'web', '--to', first)[0] == 0 and until(lambda: served(hosts) == ['1'] * 3, 30))


main(scenario)
