"""A commit waits, with a pending status. While the forge is down for some seconds, the service's `source` is removed and the service is deleted.
The forge says "Built, and waiting for its turn" for good. With CASE=live the source stays, and the commit goes live just before the
`delete`. The control only deletes it."""
import json, threading, time

from harness.builds import COPY, service
from harness.rig import CASE, CONTROL, apply, await_live, main, merge, mock, must_fw, need, repository, show, start_fleet, until, web


def scenario():
    start_fleet()
    statuses, down = {}, threading.Event()

    def answer(method, path, body):
        if down.is_set():
            return 503, {'message': 'Service Unavailable'}
        if method == 'POST' and '/statuses/' in path:
            statuses[path.rsplit('/', 1)[1]] = json.loads(body)
            return 201, {}
        return 404, {'message': 'Not Found'}
    mock(9200, answer)
    must_fw('secret', 'set', 'web', 'forge', input='token-of-the-bot')
    forge = {'kind': 'github', 'url': 'http://127.0.0.1:9200', 'project': 'corvane/web', 'token': {'secret': 'forge'}}
    source = {'repository': repository(), 'build': COPY, 'output': 'out', 'forge': forge}
    web('src', '1')
    first = merge('Begin')
    apply(service(source=source))
    await_live(first)
    must_fw('freeze', 'web', '--reason', 'wait')
    web('src', '2')
    commit = merge('It waits')
    need(until(lambda: 'Built' in statuses.get(commit, {}).get('description', ''), 30), 'it got no status')
    down.set()
    if CASE == 'live' and not CONTROL:
        must_fw('thaw', 'web')
        await_live(commit)
    elif not CONTROL:
        apply(service())
    need(show('delete', 'web', '--reason', 'retired')[0] == 0, 'it was not deleted')
    time.sleep(2)
    down.clear()
    until(lambda: statuses[commit]['state'] != 'pending', 70)
    print(statuses[commit])
    return statuses[commit]['state'] == 'pending'


main(scenario)
