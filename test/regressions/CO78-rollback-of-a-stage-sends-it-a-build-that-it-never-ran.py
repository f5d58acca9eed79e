"""A service is shipped by hand. Its second stage goes from v1 to v3, and is rolled back to v1. Nothing is frozen, and at once it gets v2, which has the same fault.
In the control v2 is never shipped."""
import time

from harness.rig import CONTROL, apply, main, need, show
from harness.trains import all_serve, edit, order, prepare, served, service, tell, two_stages


def ship(**files):
    edit(**files), order('ship', 'src/app', '-s', 'web')


def scenario():
    prepare()
    by_hand = {'source': None}
    apply(service(more=by_hand)), ship(v=1)
    apply(service(more=by_hand | two_stages(approval=True)))
    if not CONTROL:
        ship(v=2, harm=1)
    ship(v=3, harm=1)
    apply(service(more=by_hand | two_stages()))  # The gate opens for both, as a window does.
    need(all_serve('harm'), 'the release did not pass')
    time.sleep(3)
    order('rollback', 'web', '--stage', 'rest', '--reason', 'it does harm')
    time.sleep(20)
    show('history', 'web'), tell()
    return 'harm' in served(2)


main(scenario)
