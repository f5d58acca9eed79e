"""A build's figures reach Prometheus 8 s after it starts, as a scrape takes. Meanwhile the file of the next commit is applied, whose query names
a metric that this build lacks. The rollout takes that query at its first empty answer, and waits until its deadline although its own has data.
With CASE=bad the build is bad, the next query has `if_missing: pass`, and the build succeeds. In the control the data is there at once."""
import json, time, urllib.parse

from harness.builds import COPY, built_service, serving
from harness.rig import CASE, CONTROL, apply, await_live, main, merge, mock, must_fw, need, show, until, web


def scenario():
    hosts, file = built_service(COPY)
    asked, since = [], []

    def answer(method, path, body):
        name = urllib.parse.parse_qs(body)['query'][0].split('{')[0]
        new = '2' in serving(hosts)
        if new and not since:
            since.append(time.time())
        known = name == 'errors' and (CONTROL or not new or time.time() > since[0] + 8)
        asked.append(name)
        bad = CASE == 'bad' and new and stable not in urllib.parse.unquote(body)
        return 200, {'status': 'success', 'data': {'resultType': 'vector', 'result': [{'metric': {}, 'value': [time.time(), '9' if bad else '0']}] * bool(known)}}
    mock(9090, answer)
    with_query = lambda query, **more: json.dumps(json.loads(file) | {'rollout': {'waves': [30, 100], 'bake': '15s', 'compare': [
        {'name': 'errors', 'prometheus': 'http://127.0.0.1:9090', 'query': query + '{build="$build"}', 'max': 1, 'interval': '3s', **more}]}})
    web('src', '1')
    first = merge('Begin')
    apply(file)
    await_live(first)
    stable = json.loads(must_fw('where', first, '--json').splitlines()[-1])['commit']['build'][:8]
    apply(with_query('errors'))
    web('src', '2')
    commit = merge('A change')
    need(until(lambda: '2' in serving(hosts), 40), 'the rollout did not begin')
    apply(with_query('failures', **({'if_missing': 'pass'} if CASE == 'bad' else {})))
    code, _ = show('where', commit, '--wait', '55s')
    show('status', 'web')
    print('the queries:', asked, 'hosts serve', serving(hosts))
    return code == 0 if CASE == 'bad' else code == 5


main(scenario)
