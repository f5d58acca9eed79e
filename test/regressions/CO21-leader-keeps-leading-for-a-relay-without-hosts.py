"""The leader reaches only a relay that no host reaches, and the followers reach the one that has every host. It keeps leading, and a confirmed rollback reaches no host.
Right: it makes way, as it does if it reaches no relay at all."""
import time

from harness.network import play, say
from harness.rig import CONTROL


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    leader, *followers = f.roles()
    if CONTROL:
        f.power_off('r2')
    with f.split([leader], ['r1']), f.split(['r2'], followers + f.hosts):
        time.sleep(12)
        f.do('rollback', 'app', '--reason', 'bad')
        back = f.all_serve('v1', 60)
        say('leader:', f.leader(), 'was', leader, 'hosts:', f.served())
    return not back


play(scenario)
