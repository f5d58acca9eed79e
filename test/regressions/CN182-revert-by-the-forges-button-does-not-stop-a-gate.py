"""A merge soaks at a gate, turns out to be bad, and is reverted whole, with the message that GitLab's Revert button writes for a merge request.
With CASE=github it is that of a squashed revert there. The release passes its gate, and reaches the second stage's hosts after the revert has shipped
in the first. `where` calls the commit live on all hosts when none has it. The control has git's own message."""
import json, time

from harness.builds import COPY, built_service, serving, stage
from harness.rig import CASE, CONTROL, apply, await_live, git, main, merge, need, show, until, web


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
    git('commit', '-qam', 'A feature')
    git('checkout', '-q', 'main')
    git('merge', '-q', '--no-ff', '-m', "Merge branch 'feature' into 'main'\n\nSee merge request corvane/web!42", 'feature')
    git('push', '-q', 'origin', 'main')
    bad = git('rev-parse', 'HEAD')
    need(until(lambda: stage(bad) == 'at_gate', 40), 'it did not reach the gate')
    time.sleep(6)
    web('src', 'bad', before='# A sound change.')
    git('commit', '-qam', 'A sound change')
    git('revert', '--no-commit', '-m', '1', bad)
    line = f'This reverts commit {bad}.' if CONTROL else 'Reverts corvane/web#42' if CASE == 'github' else 'This reverts merge request !42'
    revert = merge(f'''Revert "Merge branch 'feature' into 'main'"\n\n{line}''')
    need(until(lambda: stage(revert) == 'at_gate', 12) and serving(hosts) == ['sound'] * 3, 'the revert did not ship in time')
    passed = until(lambda: 'bad' in serving(hosts)[1:], 35)
    print('hosts serve', serving(hosts))
    await_live(revert)
    show('where', bad)
    print('hosts serve', serving(hosts))
    return bool(passed)


main(scenario)
