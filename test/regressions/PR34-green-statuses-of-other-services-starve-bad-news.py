"""A shared budget has no order across its users. Five services of one repository share a token and GitHub's default of 480 calls an hour. Each looks once a second,
and the first to find a call free takes it, for its own most important task. Forty commits leave them all with green statuses to send, and then one service's build breaks.
Right: its revert is proposed with the next free calls, and not after other services' green statuses. CONTROL=1 leaves the forty commits out."""
import json, time

from harness.builds import service
from harness.outside import COPY, commit, push
from harness.rig import CONTROL, apply, await_live, fw, main, merge, mock, must_fw, need, repository, show, start_fleet, until, web, write

PARTS = [f'part-{n}' for n in range(5)]


def scenario():
    start_fleet()
    origin, calls = repository(), []

    def github(method, path, body):
        request = json.loads(body or '{}')
        calls.append((time.time(), request.get('context', method + ' pulls').split('/')[-1], request.get('state')))
        return 200, [] if method == 'GET' else {'number': 1, 'state': 'open', 'html_url': 'http://127.0.0.1:9200/pull/1'}
    mock(9200, github)
    web('src')
    first = merge('Begin')
    for name in PARTS:
        must_fw('secret', 'set', name, 'forge', input='token-of-the-bot')
        apply(service(name=name, run={'command': 'sleep 9999'}, source={
            'repository': origin, 'build': f'test ! -e broken-{name}; ' + COPY, 'output': 'out', 'on_culprit': 'propose', 'revert_after': '0s',
            'forge': {'kind': 'github', 'url': 'http://127.0.0.1:9200', 'project': 'shop/web', 'token': {'secret': 'forge'}, 'calls_per_hour': 480}}))
    await_live(first)
    last = [first, *(commit(f'Change {n}') for n in range(0 if CONTROL else 40))][-1]
    push(), await_live(last)
    began = time.time() + 2
    time.sleep(60 if CONTROL else 35)
    served = [name for at, name, _ in calls if at > began]
    victim = min(PARTS, key=served.count)
    print('calls went to', served, '; the build of', victim, 'now breaks')
    write(f'src/broken-{victim}', '')
    culprit = merge('Break one part')
    need(until(lambda: 'culprit' in fw('where', culprit, '-s', victim)[1] or time.sleep(0.5), 60), 'the culprit was not named')
    began = time.time()
    proposed = until(lambda: any(name == 'POST pulls' for _, name, _ in calls), 90)
    since = [(round(at - began), name, state) for at, name, state in calls if at > began]
    print('calls since it was named:', since)
    show('where', culprit, '-s', victim)
    print('a pull request was opened' if proposed else 'no pull request after 90 s')
    return not proposed or [state for _, _, state in since].count('success') > 2


main(scenario)
