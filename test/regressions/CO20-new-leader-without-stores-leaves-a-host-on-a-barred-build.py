"""A host misses a confirmed rollback and the fix. When it is back, the leader and the stores are down. The new leader gives no permit even for that old goal, so the host serves the barred build.
Right: it follows the goal, as it does if the old leader is one of the two. With CASE=reboot the host and the relays have rebooted, and it starts the barred build."""
import time

from harness.network import play, say
from harness.rig import CASE, CONTROL, until


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    time.sleep(1)
    with f.cut('h1'):
        f.do('rollback', 'app', '--reason', 'bad')
        f.do('hosts', 'exclude', 'h1', '--reason', 'down')
        f.settle('v3')
        time.sleep(3)
        f.power_off(f.roles()[2 if CONTROL else 0], *f.stores)
        if CASE:
            f.power_off('h1'), f.reboot(*f.relays)
        time.sleep(8)
    if CASE:
        f.start('h1')
    back = until(lambda: f.serves('h1') in ('v1', 'v3'), 50)
    say('leader:', f.leader(), 'hosts present:', f.describe().get('presentHostCount'), 'hosts:', f.served())
    return not back


play(scenario)
