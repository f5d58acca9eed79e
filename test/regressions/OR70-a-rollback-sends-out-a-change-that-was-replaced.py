"""A mistyped setting is corrected at once with `apply --hold`, and the correction succeeds with a build. A later rollback of that build sends the typo, which no host ever had, to all hosts.
Right: hosts return to the settings that the rollback names, and stay there. CASE=secret does it with a secret and `rollback --secret`. The control has no typo."""
from harness.operations import fleet, secret, service, settle, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show


def scenario():
    fleet()
    file = lambda value, *flags: apply(service(f'A: {value}, PW: {{secret: PW}}'), *flags)
    secret('old'), file('old'), ship('b1')
    change = secret if CASE == 'secret' else file
    must_fw('freeze', 'web', '--reason', 'a release is being prepared')
    if not CONTROL:
        change('typo')
    change('right', '--hold'), ship('b2', '--despite-freeze'), must_fw('thaw', 'web'), settle()
    need(all('=right' in text for text in tell('after the thaw')), 'the correction is not live')
    need(show('rollback', 'web', *['--secret', 'PW'] * (CASE == 'secret'))[0] == 0, 'refused')
    settle()
    return any('typo' in text for text in tell('at the end'))


main(scenario)
