"""A fleet's only controller loses power just as a rollout is about to end. With every node up again and no disk lost, it waits for ever.
Right: it comes back by itself, and the rollout ends."""
import time

from harness.network import play
from harness.rig import CONTROL


def scenario(f):
    f.apply()
    f.settle('v1')
    f.apply(bake=5)
    f.opened(rollout := f.ship('v2'), 'reached')
    baked = int(f.rollout(rollout)['waves'][0]['reached']['wallUnixMs']) / 1000 + 5
    time.sleep(max(0, baked - (4 if CONTROL else 0.7) - time.time()))
    f.power_off(*f.stores)  # The power goes in one room two seconds before the other.
    time.sleep(2)
    f.power_off('c1')
    f.start('c1', *f.stores)
    ending = f.outcome(rollout, 45)
    f.fw('controllers')
    return not ending


play(scenario, controllers=1)
