"""A bare majority that has just lost its stores takes a `ship` that overtakes a running rollout. That one is shown as rolled back at its deadline, but no host is told, and all serve its build until the other's deadline.
Right: hosts leave a build whose rollout is shown as rolled back."""
from harness.network import background, play, say
from harness.rig import CONTROL, need, until


def scenario(f):
    f.apply()
    fix = f.settle('v0')['release']['build']
    f.settle('v1')
    f.apply(bake=18, deadline=30)
    f.opened(rollout := f.ship('v2'), 'reached')
    f.apply(deadline=2700)  # With one deadline for both, the second would be ordered near the end of the first.
    f.power_off(f.roles()[2], *f.stores)
    if not CONTROL:
        background(f.fw, 'ship', '--build', fix, '-s', 'app', '--detach', lines=3)
    need((f.outcome(rollout, 45) or [0])[0] == 'OUTCOME_ROLLED_BACK', 'no rollback was shown')
    f.fw('watch', rollout['id'], lines=3)
    left = until(lambda: 'v2' not in f.served().values(), 45)
    say('hosts:', f.served())
    return not left


play(scenario)
