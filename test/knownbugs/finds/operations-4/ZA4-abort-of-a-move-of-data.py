"""An abort of a rollout that moves run.data hides the writes of its bake. Right: the move is refused."""

from lib import *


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
