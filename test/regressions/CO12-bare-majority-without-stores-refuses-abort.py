"""The leader and the stores are lost in a rollout. The two other controllers refuse `abort`, and hosts serve the candidate until the deadline.
Right: as the manual says, they take it, hosts follow, and it exits with 5."""
import time

from harness.network import play, say
from harness.rig import CONTROL


def scenario(f):
    f.apply()
    f.settle('v1')
    f.apply(bake=300, deadline=900)
    f.opened(rollout := f.ship('v2'), 'reached')
    time.sleep(1)
    f.power_off(f.roles()[2 if CONTROL else 0], *f.stores)
    time.sleep(10)
    f.fw('abort', rollout['id'], '--reason', 'bad', timeout=60)
    back = f.all_serve('v1', 20)
    say('hosts:', f.served())
    return not back


play(scenario)
