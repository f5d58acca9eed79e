"""Controllers are restarted one at a time, so that a majority is always up. Each round sets the fleet's clock back to the last entry, and a paused rollout ends long after its deadline.
Right: it ends by its deadline, since a controller that stayed up knew the time throughout."""
import signal, time

from harness.network import play, say
from harness.rig import CONTROL, need, until

DEADLINE = 120


def scenario(f):
    f.apply()
    f.settle('v1')
    f.apply(bake=30, deadline=DEADLINE)
    began = time.time()
    f.opened(rollout := f.ship('v2'), 'reached')
    f.do('pause', rollout['id'], '--reason', 'looking', lines=1)
    rounds = 0
    while not CONTROL and time.time() < began + DEADLINE - 20:
        leader, *followers = f.roles()
        applied = lambda: f.ask('Describe', at=leader).get('appliedIndex')  # noqa: B023
        last = applied()
        time.sleep(1.8)
        if applied() != last:
            continue
        for c in followers + [leader]:
            f.kill(c, how=signal.SIGTERM), f.start(c)
            need(until(lambda: (d := f.ask('Describe', at=c)).get('leader') and not d.get('waitingBecause'), 30), f'{c} did not come back')  # noqa: B023
        rounds += 1
    need(f.outcome(rollout, 150), 'no ending')
    took = time.time() - began
    say(f'after {rounds} rounds of restarts, a rollout with a deadline of {DEADLINE} s took {took:.0f} s')
    return took > DEADLINE + 5


play(scenario, hosts=1)
