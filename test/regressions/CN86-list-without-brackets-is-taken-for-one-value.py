"""`notify: URL1, URL2` is taken for one address. The second receiver gets nothing, and the first is sent the second's private address.
CASE=hosts has `region: us-east, eu-west` in an override, which then applies nowhere. Right: a refusal, or two values. The control has brackets."""
from harness.builds import WEB, service, serving, ship, try_apply
from harness.connectors import Receiver
from harness.rig import CASE, CONTROL, main, mock, need, start_fleet, until


def scenario():
    hosts, paths, second = start_fleet(), [], Receiver()
    mock(9101, lambda method, path, body: (paths.append(path) or 200, {}))
    listed = lambda *values: list(values) if CONTROL else ', '.join(values)
    if CASE:
        file = service(run=WEB | {'env': {'CURRENCY': 'INR'}, 'overrides': [{'hosts': {'region': listed('us-east', 'eu-west')}, 'env': {'CURRENCY': 'USD'}}]})
    else:
        file = service(notify=listed('http://127.0.0.1:9101/hook', second.url + '/private-token'))
    if not try_apply(file):
        return False
    ship('1', handle='if self.path == "/env": return self.say(200, os.environ["CURRENCY"])')
    if CASE:
        print('hosts have', serving(hosts, '/env'))
        return 'USD' not in serving(hosts, '/env')
    need(until(lambda: paths, 15), 'no webhook came')
    print('the first receiver was called at', paths[0])
    return not until(lambda: second.taken, 10)


main(scenario)
