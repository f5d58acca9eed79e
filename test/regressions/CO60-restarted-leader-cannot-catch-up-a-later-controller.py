"""Controllers have been replaced. Later one of three is down, one reboots, and the newest loses its disk. The stores vouch, but the leader never sends it the log.
Right: the two serve, as they do if the one with the empty disk is a founder."""
import time

from harness.network import play, say
from harness.rig import CASE, CONTROL, need, until


def scenario(f):
    f.apply()
    f.settle('v1')
    for new, old in [('c4', 'c3')] + [('c5', 'c4')] * (CASE != 'once'):
        f.add_controller(new)
        need(until(lambda: f.fw('controllers', 'promote', new, lines=1)[0] == 0, 40), 'not promoted')  # noqa: B023
        f.do('controllers', 'remove', old, lines=1)
        f.power_off(old), f.controllers.remove(old)
    f.settle('v2')
    time.sleep(3)
    f.fw('controllers')
    wiped = 'c2' if CONTROL else new
    f.power_off(*f.controllers), f.wipe(wiped)
    f.start('c1', wiped)
    back = until(lambda: f.ask('ListServices'), 50)
    f.fw('controllers')
    f.fw('rollback', 'app', '--reason', 'bad', timeout=15, lines=3)
    say('hosts:', f.served())
    return not back


play(scenario, spares=2, hosts=1, relays=1)
