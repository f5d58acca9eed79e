"""A commit soaks at a gate, turns out to be bad, and is reverted whole, with the message that the Revert button of Gitea and Forgejo writes: "revert ID".
The release passes its gate, and reaches the second stage's hosts after the revert has shipped in the first. With CASE=renamed the message is GitHub's,
under a title that a team's rules ask for. The control has git's own message."""
import json, time

from harness.builds import COPY, built_service, serving, stage
from harness.rig import CASE, CONTROL, apply, await_live, git, main, merge, need, show, until, web, write


def scenario():
    hosts, file = built_service(COPY)
    web('src', 'sound')
    first = merge('Begin')
    apply(file)
    await_live(first)
    apply(json.dumps(json.loads(file) | {'rollout': {'waves': [100], 'bake': '2s'},
                                         'stages': [{'name': 'first', 'hosts': {'region': 'us-east'}}, {'name': 'rest', 'soak': '25s'}]}))
    web('src', 'bad')
    bad = merge('Add a feature (#42)')
    need(until(lambda: stage(bad) == 'at_gate', 40), 'it did not reach the gate')
    time.sleep(6)
    write('src/notes', 'A sound change.')
    git('add', '-A')
    git('commit', '-qm', 'A sound change')
    git('revert', '--no-commit', bad)
    web('src', 'sound', before='# So that the build is a new one.')
    revert = merge(f'Revert "Add a feature (#42)"\n\nThis reverts commit {bad}.' if CONTROL else
                   'revert: add a feature (#44)\n\nReverts corvane/web#42' if CASE == 'renamed' else f'revert {bad}\n\nrevert Add a feature (#42)')
    need(until(lambda: stage(revert) == 'at_gate', 12) and serving(hosts) == ['sound'] * 3, 'the revert did not ship in time')
    passed = until(lambda: 'bad' in serving(hosts)[1:], 35)
    print('hosts serve', serving(hosts))
    await_live(revert)
    show('where', bad)
    return bool(passed)


main(scenario)
