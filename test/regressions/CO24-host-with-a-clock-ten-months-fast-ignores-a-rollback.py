"""In a fleet that is eleven weeks old, a host's wall clock is ten months fast. It takes every other node's certificate for expired, and after a reboot starts and serves a build that was rolled back.
Right: as the manual says, a clock that is months wrong changes nothing."""
import time

from harness.network import play, say
from harness.rig import CONTROL

DAY = 86400


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    time.sleep(1)
    f.power_off('h1')
    for name in f.nodes:
        f.clock(name, 77 * DAY + (name == 'h1') * (100 if CONTROL else 300) * DAY)
    f.do('rollback', 'app', '--reason', 'bad')
    f.start('h1')
    back = f.all_serve('v1', 40)
    say('hosts:', f.served())
    return not back


play(scenario, controllers=1)
