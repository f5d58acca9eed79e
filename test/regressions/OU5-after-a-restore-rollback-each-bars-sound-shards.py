"""After the backup, one shard gets a sound index, and later another shard gets a bad one. After a restore and `keep`, `rollback --each` takes the two for one
shipment, so it also rolls back the sound index, and bars it. Right: it undoes only the last shipment, or is refused. The control has no restore."""
import time

from harness.operations import ADDRESSES, AGENTS, backup, fleet, restore, service, ship
from harness.rig import CONTROL, apply, get, main, must_fw, need, show, until, write

FAMILY = 'name: index\nfor_each: {shard: 0..2}\nreaders: web\nrollout: {waves: [100], bake: 0s}\n'


def indexes():
    return [get(address, '/index')[1] for address in ADDRESSES]


def scenario():
    fleet()
    for shard, host in enumerate(AGENTS):
        must_fw('hosts', 'label', host, '--set', f'shard={shard}'), write(f'shards/{shard}/f', f'first{shard}')
    apply(FAMILY), must_fw('ship', 'index', 'shards', '--each')
    apply(service(run_more=', reads: {index: {by: shard}}'))
    ship('b1', handle='if self.path == "/index": return self.say(200, open(os.environ["DATA_INDEX"] + "/f").read())')
    backup()
    write('sound/f', 'sound'), must_fw('ship', 'index-0', 'sound'), time.sleep(3)
    write('bad/f', 'bad'), must_fw('ship', 'index-1', 'bad')
    need(until(lambda: indexes() == ['sound', 'bad', 'first2'], 30), f'hosts have {indexes()}')
    if not CONTROL:
        restore(), must_fw('keep', '--thaw'), time.sleep(2)
    show('rollback', 'index', '--each', '-m', 'the last shipment is bad')
    harmed = until(lambda: indexes()[0] == 'first0', 20)
    print('hosts have', indexes())
    return harmed and show('ship', 'index-0', 'sound')


main(scenario)
