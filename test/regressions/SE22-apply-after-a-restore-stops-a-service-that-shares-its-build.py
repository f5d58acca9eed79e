"""The backup lacks a service that runs the same build as another. Applying its file after a restore, as the manual says, stops it on every host.
Right: its programs run on, and it waits for `keep`."""
from harness.operations import backup, ever, expect, fleet, restore, service, ship, tell
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    apply(service(name='worker', port=8081)), ship('other' if CONTROL else 'b1', name='worker')
    backup()
    apply(service()), ship('b1')
    restore(), show('keep', '--thaw')
    expect('b1', ended=False)
    show('apply', 'service.yaml')
    stopped = ever('NOTHING', 12)
    show('keep', 'web', '--thaw'), tell('at the end')
    return stopped


main(scenario)
