"""A service is shipped by hand. An operator pauses a release in the first wave of the second stage. Somebody rolls back a newer release, which only the first stage has.
That ends the paused rollout and freezes nothing, so the paused release sets out again by itself, and reaches every host. Right: it waits for a person, as after a deadline.
In CASE=settings there are no stages: new settings are paused, and the build before them is rolled back. CONTROL=1 leaves the rollback out.
"""
from harness.operations import TWO_STAGES, expect, fleet, history, served, service, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, until


def scenario():
    def file(env='', bake='0s'):
        return service(env, '' if CASE == 'settings' else TWO_STAGES, bake=bake).replace('[100]', '[30, 100]')

    def count(word):
        return sum(word in text.split() for text in served())

    fleet(), apply(file()), ship('b1')
    if CASE == 'settings':
        ship('b2')
        other, word = history()[0]['id'], 'A=1'
        apply(file('A: "1"', '5s'))
    else:
        must_fw('approve', 'web'), expect('b1'), ship('b2'), ship('b3')
        other, word = history()[0]['id'], 'b2'
        apply(file(bake='5s')), must_fw('approve', 'web', '--rollout', history()[1]['id'])
    need(until(lambda: count(word) == 1, 30), 'the first wave did not open')
    must_fw('pause', 'web', '-m', 'its first wave looks wrong'), tell('paused')
    if not CONTROL:
        need(show('rollback', 'web', '--rollout', other, '-m', 'another matter')[0] == 0, 'the rollback was refused')
    everywhere = until(lambda: count(word) == 3, 45)
    tell('afterwards'), show('history', 'web')
    return bool(everywhere)


main(scenario)
