"""A build goes out with new settings, and is shipped once more. `rollback` takes both away, and 3 s later the settings roll out again by themselves.
Right: the settings that came with a build are withdrawn with it, and stay out until they are applied again."""
from harness.operations import build, fleet, history, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, need, show


def scenario():
    fleet()
    apply(service('A: good')), ship('b1')
    build('b2')
    apply(service('A: bad', bake='3s')), ship('b2')
    need(not any(r.get('settingsOnly') and r['ending']['outcome'] == 'OUTCOME_SUCCEEDED' for r in history()), 'the settings went out alone')
    if not CONTROL:
        ship('b2')
    if show('rollback', 'web', '--reason', 'bad settings')[0] == 4:
        return False
    settle(10)
    show('history', 'web')
    return any('A=bad' in text for text in tell('after the rollback'))


main(scenario)
