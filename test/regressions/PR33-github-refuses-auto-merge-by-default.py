"""A forge's default refuses a call. A GitHub repository does not allow auto-merge until an admin turns that on, and the manual does not say to.
Here the revert's checks have passed, and a plain merge would work. Right: it is merged, as it is when GitHub answers "clean status" (CONTROL=1)."""
import json

from harness.outside import follow, forge
from harness.rig import CONTROL, await_live, git, main, merge, need, repository, show, start_fleet, until, web, write


def scenario():
    start_fleet()
    origin, pull, merged = repository(), {}, []

    def github(method, path, body):
        path, request = path.split('?')[0], json.loads(body or '{}')
        if path.endswith('/pulls') and method == 'GET':
            return 200, [pull] if pull else []
        elif path.endswith('/pulls'):
            pull.update(number=1, node_id='PR_1', state='open', html_url='http://127.0.0.1:9200/pull/1', auto_merge=None, mergeable_state='clean',
                        head={'sha': git('rev-parse', request['head'], at=origin)})
        elif path.endswith('/merge'):
            return merged.append(True) or (200, {'merged': True})
        elif path.endswith('/graphql'):
            return 200, {'errors': [{'message': 'Pull request ' + ('is in clean status' if CONTROL else 'Auto merge is not allowed for this repository')}]}
        return 200, pull
    web('src')
    first = merge('Begin')
    follow(origin, on_culprit='propose', revert_after='0s', forge=forge('github', github, auto_merge='squash'))
    await_live(first)
    write('src/broken', '')
    culprit = merge('Break the build')
    need(until(lambda: pull, 120), 'no revert was proposed')
    until(lambda: merged, 30)
    show('where', culprit, lines=20)
    return not merged


main(scenario)
