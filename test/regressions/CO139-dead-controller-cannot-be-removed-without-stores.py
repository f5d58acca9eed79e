"""One controller of three and both stores are down. `controllers remove` of the dead one would let the other two confirm decisions again, but never ends.
Right: it works. CASE=leader stops the leader. The control leaves the stores up."""
import time

from harness.operations import CONTROLLERS, STORES, fleet, leader, service, ship, stop
from harness.rig import CASE, CONTROL, apply, main, show


def scenario():
    fleet()
    apply(service()), ship('b1'), ship('b2')
    dead = leader() if CASE == 'leader' else next(c for c in CONTROLLERS if c != leader())
    stop(*[] if CONTROL else STORES), stop(dead), time.sleep(8)
    show('controllers', 'remove', dead)
    return show('rollback', 'web', '--reason', 'bad')[0] != 0


main(scenario)
