"""In an upgrade from the last release, the one upgraded controller leads while a service is deleted whose forge fails. Each controller of the last release that is elected afterwards panics.
CASE=webhook: the service has a waiting webhook instead, which such a leader sends without end. The control deletes nothing."""
import json, time

from harness.operations import CONTROLLERS, build, healthy, leader, released_fleet, secret, service, ship, start, stop
from harness.rig import CASE, CONTROL, apply, main, merge, mock, must_fw, need, repository, show, until


def scenario():
    old, origin, calls, failing = released_fleet(), repository(), [], [CASE == 'webhook']
    mock(9200, lambda method, path, body: calls.append(body) or (404 if failing[0] else 201, {}))
    if CASE == 'webhook':
        apply(service(more='notify: ["http://127.0.0.1:9200/hook"]')), ship('b1')
    else:
        secret('token-of-the-bot', name='forge'), build('src'), merge('Begin')
        forge = {'kind': 'github', 'url': 'http://127.0.0.1:9200', 'project': 'corvane/web', 'token': {'secret': 'forge'}}
        apply(service(bake='10m', more='source: ' + json.dumps({'repository': origin, 'build': 'mkdir out; cp app.py version out/', 'output': 'out', 'forge': forge})))
    need(until(lambda: calls, 60), 'no call came')
    upgraded = next(c for c in CONTROLLERS if c != leader())
    stop(upgraded), start(upgraded), healthy(upgraded)
    for _ in range(12):
        if (now := until(leader, 30)) == upgraded:
            break
        stop(now), time.sleep(4), start(now, binary=old), healthy(now)
    need(now == upgraded, 'the upgraded controller never led')
    failing[0] = True
    if not CONTROL:
        must_fw('delete', 'web', '--reason', 'its repository is gone')
    stop(upgraded), time.sleep(6), start(upgraded)
    calls.clear()
    failing[0] = CASE != 'webhook'
    time.sleep(20)
    panics = [c for c in CONTROLLERS if 'panic:' in open(f'fleet/logs/{c}.log').read()]
    show('controllers'), print('these have panicked:', panics, '; calls since:', len(calls))
    return bool(panics) or CASE == 'webhook' and len(calls) > 10


main(scenario)
