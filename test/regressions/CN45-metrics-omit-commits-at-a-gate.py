"""`queue_commits`, "commits that are not yet live", is 0 while a commit waits at a gate, so no alert can see one that is stuck there.
Right: it counts the commits that `where` does not call live, or is described otherwise."""
import time

from harness.builds import built_service, stage
from harness.connectors import metric
from harness.rig import CONTROL, apply, get, main, merge, need, until, web


def scenario():
    stages = [{'name': 'first', 'hosts': {'region': 'us-east'}}, {'name': 'rest', 'approval': True}]
    hosts, file = built_service('mkdir out; cp app.py version out/', more={'rollout': {'bake': '5m'}} if CONTROL else {'stages': stages})
    web('src')
    first = merge('Begin')
    apply(file)
    need(until(lambda: stage(first) == ('rolling_out' if CONTROL else 'at_gate'), 60), 'the commit did not get there')
    time.sleep(3)
    print('the commit is', stage(first), 'and queue_commits is', count := metric('queue_commits'), 'and queue_age_seconds', metric('queue_age_seconds'))
    return count == 0 and any('Commits that are not yet live.' in get(f'127.74.0.{n}', '/metrics', port=9400)[1] for n in (2, 3, 4))


main(scenario)
