"""Two files follow a build in the first stage, and the build is rolled back. The newer file rolls out again, and is rolled back too. The older file then rolls out
by itself, with the very setting that was just removed. Right: what a rollback removed returns only after another `apply`."""
from harness.operations import TWO_STAGES, expect, fleet, history, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    apply(service('A: good', TWO_STAGES)), ship('b1'), must_fw('approve', 'web')
    expect('b1 A=good')
    first = lambda text: expect(text, 'b1 A=good', 'b1 A=good')
    ship('b2')
    build_rollout = history()[0]['id']
    if not CONTROL:
        apply(service('A: bad', TWO_STAGES)), first('b2 A=bad')
    apply(service('A: bad, B: 1', TWO_STAGES)), first('b2 A=bad B=1')
    show('rollback', 'web', '--rollout', build_rollout, '--reason', 'it may be the build')
    settle()
    if 'A=bad' in tell('after the rollback of the build')[0]:
        show('rollback', 'web', '--rollout', history()[0]['id'], '--reason', 'it is A')
        settle(10)
    show('history', 'web')
    return 'A=bad' in tell('at the end')[0]


main(scenario)
