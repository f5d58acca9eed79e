"""One controller is down, and the leader cannot call the stores, though they can call it. It confirms nothing, and never makes way for the follower, which reaches them.
Right: the follower takes over, and a rollout succeeds."""
import time

from harness.network import play
from harness.rig import CONTROL, until


def scenario(f):
    f.apply()
    f.settle('v1')
    leader, follower, dead = f.roles()
    f.power_off(dead)
    with f.split([leader], f.stores, 'both' if CONTROL else 'no-dial'):
        build = f.build('v2')
        time.sleep(5)
        shipped = until(lambda: time.sleep(3) or f.fw('ship', build, '-s', 'app', lines=2, timeout=30)[0] == 0, 50)
        f.fw('controllers')
    return not shipped


play(scenario)
