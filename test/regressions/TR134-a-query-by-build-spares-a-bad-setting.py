"""A service has two comparisons: errors by `$hosts`, and latency by `$build`. A bad setting fails the first against the old hosts beside it. That is
now put down to a possible outage, so the setting is not rejected, and goes out again. In the control both go by `$hosts`. Prometheus is played here."""
import re, time, urllib.parse

from harness.builds import WEB, service, serving, ship, try_apply
from harness.rig import CASE, CONTROL, apply, get, main, mock, need, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    names = dict(zip(('us-east-1', 'eu-west-1', 'ap-south-1'), hosts, strict=True))

    def answer(method, path, body):
        query = urllib.parse.parse_qs(body)
        asked = re.search('error_ratio{host=~"(.*)"', query['query'][0])
        bad = asked and 'time' not in query and any(get(host)[1] == 'bad' for name, host in names.items() if re.fullmatch(asked[1], name))
        return 200, {'status': 'success', 'data': {'resultType': 'scalar', 'result': [time.time(), '0.5' if bad else '0.01']}}
    mock(9090, answer)
    queries = {'errors': 'error_ratio{host=~"$hosts"}', 'latency': 'latency{host=~"$hosts"}' if CONTROL else 'latency{build="$build"}'}
    with_mode = lambda mode: service(run=WEB | {'env': {'MODE': mode}}, rollout={'waves': [30, 100], 'bake': '4s', 'compare': [
        {'name': name, 'prometheus': 'http://127.0.0.1:9090', 'query': f'avg(avg_over_time({query}[$window]))', 'max_ratio': 1.5}
        for name, query in queries.items()]})
    if not try_apply(with_mode('sound')):
        return False
    ship('1', before='version = os.environ["MODE"]')
    apply(with_mode('bad'))
    code, text = show('watch', 'web', '--timeout', '60s', lines=3)
    need(code == 3, 'the setting was not rolled back')
    need(until(lambda: serving(hosts) == ['sound'] * 3, 30), 'hosts did not go back')
    show('status', 'web', lines=20)
    if CASE == 'again':
        return bool(until(lambda: 'bad' in serving(hosts), 400))
    return 'outage could explain' in text


main(scenario)
