"""A service keeps a store in the home that Fleetwave gave it. Its file gains a `run.user`, with stop-first as the manual says. The program starts on an
empty home, and the rollout succeeds. CASE=drop takes the `run.user` away instead. Right: the files follow, or the change is refused. The control changes a variable."""
import time

from harness.operations import ONE_HOST, add_user, fleet, lacks, ledger, patient, put, ship
from harness.rig import CASE, CONTROL, apply, main, show, write


def scenario():
    add_user('app'), fleet()
    before, after = (', user: app', '') if CASE == 'drop' else ('', ', user: app')
    apply(patient(more=ONE_HOST, run_more=', replace: stop-first' + before)), ship('b1', handle=ledger('HOME')), put('one'), time.sleep(2)
    write('next.yaml', patient(env='A: new', more=ONE_HOST, run_more=', replace: stop-first' + (before if CONTROL else after)))
    show('apply', 'next.yaml'), time.sleep(15), show('status', 'web')
    return lacks('one', 'after the change')


main(scenario)
