"""A commit is held, and a later one ships around it. `queue_commits` is 1, but `queue_age_seconds` is 0, so FleetwaveCommitsLate can never fire
for it. With CASE=gate the commit waits at a gate. In the control nothing ships around it."""
import json, time

from harness.builds import COPY, built_service, serving
from harness.connectors import metric
from harness.rig import CASE, CONTROL, apply, await_live, main, merge, need, show, until, web, write


def scenario():
    hosts, file = built_service('test ! -e broken; ' + COPY, hold=True)
    web('src', '1')
    first = merge('Begin')
    apply(file)
    await_live(first)
    if CASE == 'gate' and not CONTROL:
        apply(json.dumps(json.loads(file) | {'stages': [{'name': 'first', 'hosts': {'region': 'us-east'}}, {'name': 'rest', 'approval': True}]}))
    else:
        write('src/broken', '')
        merge('Break the build')
    if not CONTROL:
        web('src', '2')
        merge('A sound change')
        need(until(lambda: '2' in serving(hosts), 90), 'the later commit did not ship')
    time.sleep(12)
    show('commits', 'web')
    waiting, age = metric('queue_commits'), metric('queue_age_seconds')
    print('queue_commits', waiting, 'queue_age_seconds', age)
    need(waiting == 1, 'no commit waits')
    return age == 0


main(scenario)
