"""A bare majority has lost its stores. `hosts label` is not confirmed, but relays hear of it, and the host cannot renew. It then gets no permit, and ignores a rollback.
Right: it goes back, as the other host does."""
import time

from harness.network import play, say
from harness.rig import CONTROL, need


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    f.power_off(f.roles()[-1])
    time.sleep(2)
    f.power_off(*f.stores)
    time.sleep(1)
    if not CONTROL:
        f.fw('hosts', 'label', 'h1', '--set', 'owner=search')
    f.fw('rollback', 'app', '--reason', 'bad')
    back = f.all_serve('v1', 45)
    say('hosts:', f.served())
    need(f.serves('h2') == 'v1', 'the rollback reached no host')
    return not back


play(scenario)
