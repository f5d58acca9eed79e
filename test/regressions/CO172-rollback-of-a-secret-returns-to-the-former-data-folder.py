"""A rollout has moved every host to a new `run.data`, and bakes. A plain `rollback` is refused there, but `rollback --secret` exits with 0, says that hosts keep
their builds, and returns them to the former folder. Writes go there until the move rolls out again, and are then gone from view.
Right: it is refused too, or keeps the folder. The control lets the rollout succeed first."""
import time

from harness.operations import ADDRESSES, ON_DB, ON_DB2, expect, fleet, lacks, ledger, put, secret, service, ship
from harness.rig import CONTROL, apply, get, main, must_fw, need, show, until


def scenario():
    fleet(), secret('one'), apply(service('PW: {secret: PW}', run_more=ON_DB)), ship('b1', handle=ledger('DATA'))
    secret('two'), expect('b1 PW=two')
    apply(service('PW: {secret: PW}', run_more=ON_DB2, bake='0s' if CONTROL else '5m'))
    need(until(lambda: all('/db2/' in get(address, '/file')[1] for address in ADDRESSES), 40), 'the folder did not change'), time.sleep(4), put('new')
    must_fw('freeze', 'web', '--reason', 'logins fail')
    if show('rollback', 'web', '--secret', 'PW')[0] == 4:
        return False
    time.sleep(10)
    return lacks('new', 'afterwards')


main(scenario)
