"""A rollout has moved every host to a new `run.data`, and bakes. `rollback` exits with 0, and all return to the former folder, without the writes of the bake.
CASE=keep orders `keep --recorded` after a restore instead. Right: either is refused, or keeps the folder, as after a success. The control lets the rollout succeed first."""
import time

from harness.operations import ADDRESSES, ON_DB, ON_DB2, backup, fleet, lacks, ledger, put, restore, service, ship
from harness.rig import CASE, CONTROL, apply, get, main, need, show, until


def scenario():
    fleet(), apply(service(run_more=ON_DB)), ship('b1', handle=ledger('DATA')), put('old'), backup()
    apply(service(run_more=ON_DB2, bake='0s' if CONTROL else '5m'))
    need(until(lambda: all('/db2/' in get(address, '/file')[1] for address in ADDRESSES), 40), 'the folder did not change'), time.sleep(4), put('new')
    if CASE == 'keep':
        restore(), show('keep', 'web', '--recorded')
    else:
        show('rollback', 'web', '--reason', 'slow')
    time.sleep(10)
    return lacks('new', 'afterwards')


main(scenario)
