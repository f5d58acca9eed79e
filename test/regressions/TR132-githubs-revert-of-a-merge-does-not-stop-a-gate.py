"""A pull request is merged with a merge commit, which is GitHub's default, soaks at a gate, and is reverted by the Revert button. That commit has only
the request's title, which the first merge has in its body. The bad release passes its gate. In the control the revert has git's own line."""
import json, time

from harness.builds import COPY, built_service, serving, stage
from harness.rig import CONTROL, apply, await_live, git, main, merge, need, show, until, web


def pull(number, branch, title):
    git('checkout', '-q', 'main')
    git('merge', '-q', '--no-ff', '-m', f'Merge pull request #{number} from corvane/{branch}\n\n{title}', branch)
    git('push', '-q', 'origin', 'main')
    return git('rev-parse', 'HEAD')


def scenario():
    hosts, file = built_service(COPY)
    web('src', 'sound')
    first = merge('Begin')
    apply(file)
    await_live(first)
    apply(json.dumps(json.loads(file) | {'rollout': {'waves': [100], 'bake': '2s'},
                                         'stages': [{'name': 'first', 'hosts': {'region': 'us-east'}}, {'name': 'rest', 'soak': '25s'}]}))
    git('checkout', '-q', '-b', 'feature')
    web('src', 'bad')
    git('commit', '-qam', 'Change the version')
    bad = pull(42, 'feature', 'A feature')
    need(until(lambda: stage(bad) == 'at_gate', 40), 'it did not reach the gate')
    time.sleep(6)
    web('src', 'bad', before='# A sound change.')
    git('commit', '-qam', 'A sound change')
    git('checkout', '-q', '-b', 'revert-42-feature')
    git('revert', '--no-commit', '-m', '1', bad)
    git('commit', '-qm', 'Revert "A feature"' + (f'\n\nThis reverts commit {bad}.' if CONTROL else ''))
    revert = pull(43, 'revert-42-feature', 'Revert "A feature"')
    need(until(lambda: stage(revert) == 'at_gate', 15) and serving(hosts) == ['sound'] * 3, 'the revert did not ship in time')
    passed = until(lambda: 'bad' in serving(hosts)[1:], 35)
    print('hosts serve', serving(hosts))
    await_live(revert)
    show('where', bad)
    return bool(passed)


main(scenario)
