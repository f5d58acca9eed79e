"""A bad release is live. Its fix breaks the build, and a revert of that is proposed, with auto-merge. An operator rolls the release back, and thaws.
Fleetwave now refuses the revert, since it "may be the fix", but turns auto-merge on again. GitHub, which is played here, merges it, and hosts get
the fault back. In the control the rollback and the thaw come before the proposal, and none is made."""
import json, time

from harness.builds import COPY, service, serving, stage
from harness.connectors import github
from harness.rig import CONTROL, apply, await_live, fw, git, main, merge, mock, must_fw, need, repository, show, start_fleet, until, web, write


def scenario():
    hosts, origin = start_fleet(), repository()
    forge, pull = github()[0] | {'url': 'http://127.0.0.1:9202', 'auto_merge': 'squash'}, {}

    def answer(method, path, body):
        path, request = path.split('?')[0], json.loads(body or '{}')
        if path.endswith('/pulls') and method == 'GET':
            return 200, [pull] if pull else []
        elif path.endswith('/pulls'):
            pull.update(number=1, node_id='PR_1', state='open', html_url=forge['url'] + '/pull/1', auto_merge=None,
                        head={'sha': git('rev-parse', request['head'], at=origin)})
        elif path.endswith('/pulls/1'):
            pull.update(state=request.get('state', pull['state']))
        elif path.endswith('/graphql'):
            pull.update(auto_merge={'merge_method': 'squash'} if 'enablePullRequestAutoMerge' in body else None)
            return 200, {'data': {}}
        elif '/statuses/' not in path:
            return 404, {'message': 'Not Found'}
        return 200, pull
    mock(9202, answer)
    web('src', 'sound')
    first = merge('Begin')
    apply(service(source={'repository': origin, 'build': 'test ! -e broken; cat notes >>app.py || true; ' + COPY, 'output': 'out',
                          'on_culprit': 'propose', 'revert_after': '0s', 'forge': forge}))
    await_live(first)
    web('src', 'faulty')
    await_live(merge('A fault that no check sees'))
    if CONTROL:
        must_fw('rollback', 'web', '--reason', 'customers suffer')
    web('src', 'mended')
    write('src/broken', '')
    fix = merge('The fix, which breaks the build')
    if not CONTROL:
        need(until(lambda: pull.get('auto_merge'), 120), 'no revert was proposed')
        must_fw('rollback', 'web', '--reason', 'customers suffer')
        need(until(lambda: not pull['auto_merge'] or pull['state'] == 'closed', 30), 'the freeze left auto-merge on')
    write('src/notes', '# more\n')
    more = merge('Another commit')
    need(until(lambda: stage(more) and serving(hosts) == ['sound'] * 3, 30), 'hosts did not go back')
    need(show('thaw', 'web')[0] == 0, 'the thaw was refused')
    need(CONTROL or until(lambda: 'It was not reverted' in fw('where', fix)[1] or time.sleep(0.5), 90), 'the revert was not refused')
    time.sleep(15)
    show('where', fix)
    print('the pull request:', pull)
    if pull.get('auto_merge') and pull['state'] == 'open':  # Its checks pass.
        git('fetch', '-q', 'origin')
        git('cherry-pick', pull['head']['sha'])
        git('push', '-q', 'origin', 'main')
        until(lambda: serving(hosts) == ['faulty'] * 3, 40)
    print('hosts serve', serving(hosts))
    return 'faulty' in serving(hosts)


main(scenario)
