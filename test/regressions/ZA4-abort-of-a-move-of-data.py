"""An abort of a rollout that moves run.data hides the writes of its bake. Right: the move is refused."""

import time

from harness.operations import ADDRESSES, ON_DB, ON_DB2, fleet, lacks, ledger, put, service, ship
from harness.rig import apply, get, main, need, show, until, write


def scenario():
    fleet(), apply(service(run_more=ON_DB)), ship('b1', handle=ledger('DATA')), put('old')
    write('service.yaml', service(run_more=ON_DB2, bake='5m'))
    if show('apply', 'service.yaml')[0] == 4:
        return False
    need(until(lambda: all('/db2/' in get(address, '/file')[1] for address in ADDRESSES), 40), 'the folder did not change'), time.sleep(4), put('new')
    show('abort', 'web', '--reason', 'slow')
    time.sleep(10)
    return lacks('new', 'afterwards')


main(scenario)
