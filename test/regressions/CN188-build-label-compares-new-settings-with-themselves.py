"""A comparison selects by `$build`, as the manual advises. A bad setting goes out on the same build, so both queries are the same, and the first wave
passes "against" itself. Every host serves the bad setting. The control selects by `$hosts`, and stops it on one. Prometheus is played here."""
import re, time, urllib.parse

from harness.builds import WEB, service, ship, try_apply
from harness.rig import CONTROL, apply, get, main, mock, need, show, start_fleet


def scenario():
    hosts, ever = start_fleet(), set()
    names = dict(zip(('us-east-1', 'eu-west-1', 'ap-south-1'), hosts, strict=True))

    def answer(method, path, body):
        query = urllib.parse.parse_qs(body)
        asked = re.search('host=~"(.*)"', query['query'][0])
        ever.update(host for host in hosts if get(host)[1] == 'bad')
        errors = [0.5 if get(host)[1] == 'bad' and 'time' not in query else 0.01 for name, host in names.items() if not asked or re.fullmatch(asked[1], name)]
        return 200, {'status': 'success', 'data': {'resultType': 'scalar', 'result': [time.time(), str(sum(errors) / len(errors))]}}
    mock(9090, answer)
    query = 'avg(avg_over_time(error_ratio{%s}[$window]))' % ('host=~"$hosts"' if CONTROL else 'build="$build"')
    with_mode = lambda mode: service(run=WEB | {'env': {'MODE': mode}}, rollout={'waves': [30, 100], 'bake': '4s', 'compare': [
        {'name': 'errors', 'prometheus': 'http://127.0.0.1:9090', 'query': query, 'max_ratio': 1.5}]})
    if not try_apply(with_mode('sound')):
        return False
    ship('1', before='version = os.environ["MODE"]')
    apply(with_mode('bad'))
    need(show('watch', 'web', '--timeout', '60s', lines=3)[0] in (0, 3), 'the rollout did not end')
    show('show', 'web', lines=20)
    print(len(ever), 'hosts have served the bad setting')
    need(ever, 'it reached no host')
    return len(ever) == 3


main(scenario)
