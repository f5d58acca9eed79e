"""The relay starts with a new --advertise while the controller is down for half a minute. It announces its address only once, so no host ever finds it, and a confirmed rollback reaches none.
Right: it announces the address once there is a leader. With CASE=store a store moves while the controller reboots, and each waits for the other for ever."""
import time

from harness.network import machines, play, say
from harness.rig import CASE, CONTROL, until

NEW = f'{machines.NET}.99'


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    node = 's1' if CASE == 'store' else 'r1'
    f.power_off(node)
    machines.sh(f'nsenter --net=/run/netns/{node} ip addr add {NEW}/32 dev eth0 && ip neigh add {NEW} lladdr {machines.MAC} dev v{node} nud permanent && ip route add {NEW}/32 dev v{node}')
    f.args[node] = [a.replace(f.ip[node] + ':', NEW + ':') for a in f.args[node]]
    f.ip[node] = NEW
    if CONTROL:
        f.start(node)
        time.sleep(8)
    f.power_off('c1')
    if not CONTROL:
        f.start(node)
    time.sleep(30)
    f.start('c1')
    if not until(f.leader, 40):
        f.fw('controllers')
        return True
    f.do('rollback', 'app', '--reason', 'bad')
    back = f.all_serve('v1', 60)
    say('hosts:', f.served())
    f.fw('doctor', lines=30)
    return not back


play(scenario, controllers=1, relays=1)
