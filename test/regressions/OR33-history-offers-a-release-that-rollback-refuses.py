"""After a `secret set`, `history` says that `rollback --to` can go to the release before it. That order is always refused.
Right: whatever `history` offers can be gone to."""
import re

from harness.orders import WITH_SECRET, change_secret, service, set_secret, ship
from harness.rig import CONTROL, apply, main, need, show, start_fleet


def scenario():
    start_fleet()
    set_secret('one'), apply(service(WITH_SECRET))
    ship(1), ship(2), ship(3)
    if not CONTROL:
        change_secret('two')
    offered = re.search(r'can go to (\w+)', show('history', 'web')[1])
    need(offered, 'nothing is offered')
    return show('rollback', 'web', '--to', offered[1])[0] != 0


main(scenario)
