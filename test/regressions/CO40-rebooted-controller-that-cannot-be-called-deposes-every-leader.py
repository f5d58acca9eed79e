"""Of five controllers one is down. Another reboots with its port closed to the others. It forces an election every five seconds, so that no host gets its turn under max_unavailable.
Right: the three that are up and connected go on."""
import time

from harness.network import play, say
from harness.rig import CONTROL


def scenario(f):
    f.apply()
    f.settle('v1')
    *sound, dead, closed = f.roles()
    f.power_off(dead, closed)
    f.apply(deadline=50, maxUnavailable={'hosts': 1})
    with f.split(sound, [closed], 'no-dial'):
        if not CONTROL:
            f.start(closed)
        time.sleep(12)
        term = lambda: max(int(f.ask('Describe', at=c).get('term', 0)) for c in sound)
        first = term()
        ending = f.outcome(f.ship('v2'), 60)
        say('hosts:', f.served(), 'terms meanwhile:', term() - first)
        f.fw('controllers')
        return not ending or ending[0] != 'OUTCOME_SUCCEEDED'


play(scenario, controllers=5)
