"""The backup lacks a service. One store has lost its disk too, and the other is not back yet. Applying the service's file, as the manual says, stops it on every host.
Right: its programs run on, and it waits for `keep`."""
from harness.operations import CONTROLLERS, STORES, backup, ever, expect, fleet, lose, restore, service, ship, start, stop, tell
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    backup(), apply(service()), ship('b1')
    lose(*CONTROLLERS)
    if not CONTROL:
        lose(STORES[0]), start(STORES[0])
    stop(STORES[1])
    restore(lost=False, controllers=CONTROLLERS[:1], flags=['--stores-down', STORES[1]])
    expect('b1', ended=False)
    show('apply', 'service.yaml')
    stopped = ever('NOTHING', 12)
    show('keep', 'web', '--thaw'), tell('at the end')
    return stopped


main(scenario)
