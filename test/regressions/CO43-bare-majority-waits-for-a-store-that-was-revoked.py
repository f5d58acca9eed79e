"""One of three stores is revoked. One controller of three is down, and another reboots. It waits for ever for the store that the fleet has shut out.
Right: a revoked store is no witness, like a retired one."""
import time

from harness.network import play
from harness.rig import CONTROL, until


def scenario(f):
    f.apply()
    f.do('hosts', 'retire' if CONTROL else 'revoke', 's3', '--reason', 'stolen')
    f.settle('v1')
    leader, other, dead = f.roles()
    f.power_off(dead), f.reboot(other)
    time.sleep(4)
    back = until(f.leader, 35)
    f.fw('controllers')
    return not back


play(scenario, stores=3, hosts=1)
