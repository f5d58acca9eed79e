"""A bare majority without stores shows a rollout as rolled back at its deadline. After a power cut, with one disk lost and wall clocks that are half a minute slow, it succeeds.
Right: the ending that was shown stays, or the controllers wait for the one that has it."""
import time

from harness.network import play, say
from harness.rig import CONTROL, need, until


def scenario(f):
    f.apply()
    f.settle('v1')
    f.apply(bake=6, deadline=40)
    f.opened(rollout := f.ship('v2'))
    leader, wiped, early = f.roles()
    f.power_off(early, *f.stores)
    went = time.time()
    shown = f.outcome(rollout, 50)
    need(shown and shown[0] == 'OUTCOME_ROLLED_BACK', 'no rollback was shown')
    f.fw('watch', rollout['id'], lines=3)
    f.power_off(leader, wiped), f.wipe(wiped)
    for name in [] if CONTROL else [wiped, early]:
        f.clock(name, went - time.time())  # as on a machine that takes up the time at which it went down
    f.start(wiped, early, *f.stores)
    if not until(f.leader, 30):
        f.start(leader)
    later = f.outcome(rollout, 60)
    need(later, 'no ending')
    f.fw('watch', rollout['id'], lines=3)
    say('hosts:', f.served())
    return later != shown


play(scenario)
