"""Bad data is shipped to every shard, and then a file adds a name to the family's `readers`. `rollback index --each` takes that file for the last
shipment, rejects it, and exits with 0. Every shard keeps the bad data, and a repeat also exits with 0 and does nothing.
Right: the shards go back to the earlier data, or the command is refused. In the control no file is applied."""
import json
import time

from harness.clients import SHARDS, expect_index, family, index_served, make_index, settled
from harness.rig import CONTROL, apply, main, must_fw, need, show


def scenario():
    hosts = family()
    make_index('v2'), must_fw('ship', 'index', 'shards', '--each'), expect_index(hosts, 'v2', 'v2', 'v2')
    if not CONTROL:
        file = json.load(open('service.yaml'))
        file[0]['readers'] = ['leaf', 'ranker']
        apply(json.dumps(file))
    time.sleep(8)
    need(all(settled(f'index-{shard}') for shard in SHARDS), 'a rollout does not end')
    codes = [show('rollback', 'index', '--each', '-m', 'bad data', lines=6)[0] for _ in range(2)]
    time.sleep(10)
    print('the shards serve', index_served(hosts))
    return codes == [0, 0] and 'v2' in index_served(hosts)


main(scenario)
