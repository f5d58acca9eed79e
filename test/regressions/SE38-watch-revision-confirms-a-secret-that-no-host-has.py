"""A secret is held, and later settings roll out without it. `watch --revision` of the secret follows that rollout, says "Succeeded" and exits 0.
Right: it exits 0 only once hosts have that revision's change."""
from harness.operations import ever, fleet, secret, service, ship, tell
from harness.rig import CONTROL, apply, main, need, show


def scenario():
    fleet()
    secret('old'), apply(service('A: 1, PW: {secret: PW}')), ship('b1')
    need('revision 2' in secret('new', '--hold').lower(), 'the secret is not revision 2')
    if not CONTROL:
        apply(service('A: 2, PW: {secret: PW}')), need(ever('A=2', 60), 'the settings did not roll out')
    code, _ = show('watch', 'web', '--revision', '2', '--timeout', '15s')
    return code == 0 and any('PW=old' in text for text in tell('after that'))


main(scenario)
