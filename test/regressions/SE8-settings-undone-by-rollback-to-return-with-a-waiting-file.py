"""`rollback --to` undoes a setting and a later build. A held file that still has the setting is not rejected, so the next build brings it back.
Right: as after a plain rollback, what was removed returns only after another `apply`."""
from harness.operations import expect, fleet, history, service, ship, tell
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    apply(service('A: good')), ship('b1')
    first = history()[0]['id']
    apply(service('A: bad'))
    expect('b1 A=bad')
    if not CONTROL:
        ship('b2')
    apply(service('A: bad, B: other'), '--hold')
    if show('rollback', 'web', '--to', first, '--reason', 'A is bad')[0] == 4:
        return False
    expect('b1 A=good')
    show('status', 'web')
    ship('b3')
    return any('A=bad' in text for text in tell('after the next build'))


main(scenario)
