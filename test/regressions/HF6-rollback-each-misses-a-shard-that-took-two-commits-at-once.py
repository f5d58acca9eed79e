"""A family follows a branch. One push has a commit that changes every shard, and then one that changes shard 0. That shard ships both at once, and the others
ship the first a moment later. That order comes about by chance too, and is fixed here by a short freeze.
`rollback --each` takes the first commit for the last shipment, undoes it in the others, and exits with 0.
Shard 0 keeps both commits, since "that shipment did not change its data". Right: shard 0 goes back, whichever commit is meant, or the command does not exit with 0.
In the control the two commits come in the other order."""
import json
import time

from harness.clients import SHARDS, expect_index, family, index_served, settled
from harness.rig import CONTROL, apply, git, main, merge, must_fw, need, repository, show, until, write


def change_all(version):
    for shard in SHARDS:
        write(f'src/shards/{shard}/version', f'{shard}:{version}')


def change_one():
    write('src/shards/0/synonyms', 'more')


def scenario():
    hosts, origin = family(), repository()
    change_all('v2'), merge('Add the index')
    file = json.load(open('service.yaml'))
    file[0]['source'] = {'repository': origin, 'output': 'shards', 'poll': '500ms'}
    apply(json.dumps(file))
    expect_index(hosts, 'v2', 'v2', 'v2')
    need(all(settled(f'index-{shard}') for shard in SHARDS), 'a rollout does not end')
    for shard in SHARDS[1:]:
        must_fw('freeze', f'index-{shard}', '-m', 'wait')
    change_one() if CONTROL else change_all('bad')
    git('add', '-A'), git('commit', '-q', '-m', 'The first')
    change_all('bad') if CONTROL else change_one()
    merge('The second')
    expect_index(hosts, 'bad', 'v2', 'v2')
    for shard in SHARDS[1:]:
        must_fw('thaw', f'index-{shard}')
    expect_index(hosts, 'bad', 'bad', 'bad')
    need(all(settled(f'index-{shard}') for shard in SHARDS), 'a rollout does not end')
    time.sleep(2)
    for shard in SHARDS:
        show('history', f'index-{shard}')
    code, _ = show('rollback', 'index', '--each', '-m', 'bad data')
    back = until(lambda: index_served(hosts)[0] == 'v2', 15)
    print('the shards serve', index_served(hosts))
    return code == 0 and not back


main(scenario)
