"""The controllers' data and one store are lost. `restore` on three empty controllers says "Restored" and exits 0, but no leader is ever elected, and `keep` fails.
Right: the fleet decides again, or `restore` does not exit 0 and names `overrule`."""
from harness.operations import CONTROLLERS, STORES, backup, fleet, lose, order_restore, service, ship, start_empty, stop
from harness.rig import CONTROL, apply, fw, main, show, until


def scenario():
    fleet()
    apply(service()), ship('b1'), backup()
    lose(*CONTROLLERS)
    if not CONTROL:
        stop(STORES[1])
    start_empty(*CONTROLLERS)
    code, text = order_restore()
    print(f'restore [exit {code}]: {text}')
    if code != 0:
        return False
    led = until(lambda: fw('history')[0] == 0, 45)
    show('controllers')
    return not led


main(scenario)
