"""A commit soaks at a gate when the service's `source` is removed. It passes the gate and is live on every host, but its status at the forge is
"Dropped" for good. With CASE=rolling it is in a bake instead. The control keeps the source."""
from harness.builds import COPY, service, serving, stage
from harness.connectors import github
from harness.rig import CASE, CONTROL, apply, await_live, fw, main, merge, need, repository, show, start_fleet, until, web


def scenario():
    hosts = start_fleet()
    source = {'repository': repository(), 'build': COPY, 'output': 'out'}
    source['forge'], statuses = github()
    web('src', '1')
    first = merge('Begin')
    apply(service(source=source))
    await_live(first)
    more = {'rollout': {'waves': [100], 'bake': '15s'}} if CASE == 'rolling' else {
        'stages': [{'name': 'first', 'hosts': {'region': 'us-east'}}, {'name': 'rest', 'soak': '15s'}]}
    apply(service(source=source, **more))
    web('src', '2')
    commit = merge('A sound change')
    need(until(lambda: '2' in serving(hosts) and (CASE == 'rolling' or stage(commit) == 'at_gate'), 40), 'it did not set out')
    need(until(lambda: commit in statuses, 5), 'it got no status')
    if not CONTROL:
        apply(service(**more))
    need(until(lambda: stage(commit) == 'live' and serving(hosts) == ['2'] * 3, 60), 'it did not go live: ' + fw('where', commit)[1])
    until(lambda: statuses[commit]['state'] == 'success', 40)
    show('where', commit)
    print('hosts serve', serving(hosts), statuses[commit])
    return statuses[commit]['state'] != 'success'


main(scenario)
