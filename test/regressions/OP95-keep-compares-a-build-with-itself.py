"""A bad build has just reached its last wave when the controllers are lost. The backup has its comparison. The rollout that `keep` takes over is compared with the time before `keep`,
when hosts ran the bad build already, and succeeds. Right: it is compared with the time before the rollout, or paused. The control restarts the controllers with their data."""
import time, urllib.parse

from harness.operations import CONTROLLERS, backup, expect, fleet, history, idle, lose, restore, service, ship, start, stop, tell
from harness.rig import CONTROL, apply, fw, main, mock, need, show, until

switched = []


def prometheus(_, path, body):
    asked = urllib.parse.parse_qs(body or urllib.parse.urlparse(path).query)
    at = float(asked.get('time', [time.time()])[0])
    errors = 90 if switched and at > switched[0] else 1
    print(f'{time.time() - at:3.0f} s ago: {errors}', asked['query'])
    return 200, {'status': 'success', 'data': {'resultType': 'vector', 'result': [{'metric': {}, 'value': [at, str(errors)]}]}}


def scenario():
    fleet(), mock(9090, prometheus), apply(service()), ship('b1')
    compare = '{name: errors, prometheus: "http://127.0.0.1:9090", query: \'sum(rate(errors{host=~"$hosts"}[$window]))\', max_ratio: 1.5, interval: 10s}'
    apply(service(bake=f'30s, compare: [{compare}]')), backup()
    ship('b2', '--detach'), expect('b2', ended=False), switched.append(time.time())
    stop(*CONTROLLERS) if CONTROL else lose(*CONTROLLERS)
    time.sleep(30)
    if CONTROL:
        start(*CONTROLLERS), need(until(lambda: fw('history')[0] == 0, 60), 'no leader')
    else:
        restore(lost=False), show('keep', '--thaw')
    until(lambda: idle() or time.sleep(1), 90), show('history', 'web'), tell('in the end')
    return history()[0].get('ending', {}).get('outcome') == 'OUTCOME_SUCCEEDED'


main(scenario)
