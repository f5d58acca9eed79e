"""A recording rule looks back 30 minutes, and the file has no looks_back. The fix inherits the bad build's figures, and is barred. CASE=colons first waits out the assumed 15 minutes, so run it by itself.
Right: the fix is not barred. (A rule whose name has no colon is not even given those 15 minutes.)"""
import json, time, urllib.parse

from harness.builds import service, serving, ship, try_apply
from harness.connectors import call
from harness.rig import CASE, CONTROL, fw, main, mock, need, show, start_fleet, web

NAMES = [f'{region}-{n}' for region in ('us-east', 'eu-west', 'ap-south') for n in (1, 2)]


def scenario():
    hosts, marked = start_fleet(2), {}

    def prometheus(method, path, body):  # A host's rate stays high for 30 minutes after it has served the bad build.
        marked.update({name: time.time() for name, version in zip(NAMES, serving(hosts)) if version == 'bad' and name not in marked})  # noqa: B905
        request = dict(urllib.parse.parse_qsl(body or path.partition('?')[2]))
        asked, at = [name for name in NAMES if name in request['query']], float(request.get('time', time.time()))
        value = str(sum(0.5 for name in asked if at - 1800 < marked.get(name, 0) <= at) / max(1, len(asked)))
        return 200, {'status': 'success', 'data': {'resultType': 'vector', 'result': [{'metric': {}, 'value': [time.time(), value]}]}}
    mock(9090, prometheus)
    rule = 'host:errors:rate30m' if CASE == 'colons' else 'errors_rate30m'
    compare = {'name': 'errors', 'prometheus': 'http://127.0.0.1:9090', 'max_ratio': 1.5, 'tolerance': 0.01,
               'query': f'avg(avg_over_time({rule}{{host=~"$hosts"}}[$window]))', **({'looks_back': '30m'} if CONTROL else {})}
    if not try_apply(service(rollout={'waves': [50, 100], 'bake': '3s', 'compare': [compare]})):
        return False
    ship('sound')
    web('out', 'bad')
    need(show('ship', 'out', '-s', 'web', lines=2)[0] == 3, 'the bad build was not rolled back')
    time.sleep(15 * 60 + 10 if CASE == 'colons' else 3)
    for n in range(6):  # Which hosts a wave takes depends on the build's hash.
        web('out', f'fix {n}')
        fix = json.loads(fw('ship', 'out', '-s', 'web', '--json')[1].splitlines()[-1])
        print('a sound build ended so:', fix['ending']['outcome'], fix['ending']['cause'], fix['ending']['reason'])
        if fix['release']['build'] in json.dumps(call('Control/GetService', {'service': 'web'})[1].get('barred')):
            print('it is barred')
            return True
    return False


main(scenario)
