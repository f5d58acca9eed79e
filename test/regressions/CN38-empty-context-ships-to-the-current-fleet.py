"""`ship --context "$STAGING"` with an unset variable ships to the current context, which is production. CASE=identity.
Right: the empty value is refused, as an unknown name is."""
import os

from harness.builds import service, serving, ship
from harness.rig import CASE, CONTROL, apply, main, must_fw, show, start_fleet, web


def scenario():
    production = start_fleet()
    apply(service())
    ship('released')
    must_fw('context', 'add', 'production', os.environ.pop('FLEETWAVE_IDENTITY'))
    web('out', 'meant for staging')
    show('ship', 'out', '-s', 'web', '--' + (CASE or 'context'), 'staging' if CONTROL else '')
    print('production serves', serving(production))
    return 'meant for staging' in serving(production)


main(scenario)
