"""A team's key was made for index-0 and index-1, and the family has since got index-2. Bad data has been shipped to all three.
`rollback index --each` with that key undoes two shards, says nothing of the third, and exits with 0. Right: it does not exit with 0 while a
shard keeps the shipment. In the control the key has all three."""
import time

from harness.clients import SHARDS, expect_index, family, index_served, make_index
from harness.operations import token
from harness.rig import CONTROL, main, must_fw, show


def scenario():
    hosts = family()
    rights = [word for shard in SHARDS[:3 if CONTROL else 2] for word in ('--service', f'index-{shard}')]
    must_fw('login', 'team', '--token', token('--role', 'deploy', '--name', 'team', *rights), '--identity', 'team')
    make_index('v2'), must_fw('ship', 'index', 'shards', '--each'), expect_index(hosts, 'v2', 'v2', 'v2')
    code = show('rollback', 'index', '--each', '-m', 'bad data', '--identity', 'team')[0]
    time.sleep(10)
    print('the shards serve', index_served(hosts))
    return code == 0 and 'v2' in index_served(hosts)


main(scenario)
