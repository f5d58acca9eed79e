"""A comparison's query is misspelt, so a rollout waits for data. The runbook says "Mend the query". `apply` confirms that, but the rollout goes on
asking the old one until its deadline, which is 45 minutes by default. In the control the scrape is mended instead."""
import json, time, urllib.parse

from harness.builds import COPY, built_service, serving, try_apply
from harness.rig import CONTROL, apply, await_live, main, merge, mock, need, show, until, web


def scenario():
    hosts, file = built_service(COPY)
    known, asked = {'errors'}, []

    def answer(method, path, body):
        asked.append(urllib.parse.parse_qs(body)['query'][0].split('{')[0])
        return 200, {'status': 'success', 'data': {'resultType': 'vector', 'result': [{'metric': {}, 'value': [time.time(), '0']}] * (asked[-1] in known)}}
    mock(9090, answer)
    with_query = lambda query: json.dumps(json.loads(file) | {'rollout': {'waves': [30, 100], 'bake': '2s', 'compare': [
        {'name': 'errors', 'prometheus': 'http://127.0.0.1:9090', 'query': query + '{build="$build"}', 'max': 1}]}})
    web('src', '1')
    first = merge('Begin')
    apply(with_query('errors'))
    await_live(first)
    apply(with_query('erors'))
    web('src', '2')
    commit = merge('A sound change')
    need(until(lambda: asked.count('erors') > 3, 40), 'the rollout did not wait')
    known.add('erors') if CONTROL else need(try_apply(with_query('errors')), 'the file was refused')
    code, _ = show('where', commit, '--wait', '45s')
    show('status', 'web')
    print('the last queries:', asked[-3:], 'hosts serve', serving(hosts))
    return code == 5 and 'erors' in asked[-1]


main(scenario)
