"""A controller goes off while a new one is a learner, and misses that it gets its vote. It returns as the leader dies. Two of the three voters are up and connected.
Right: they elect a leader. With CASE=restore the operator then orders a restore, which must cure it."""
import time

from harness.network import play, say
from harness.rig import CASE, CONTROL, need, until


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    leader, away, old = f.roles()
    f.add_controller('c4', start=False)
    f.fw('controllers', 'promote', 'c4', timeout=4)  # It is not running, so it stays a learner.
    time.sleep(2)
    if not CONTROL:
        f.power_off(away)
    f.start('c4')
    if not CONTROL:  # The majority of four needs the new one.
        time.sleep(5)
    need(until(lambda: f.fw('controllers', 'promote', 'c4', '--replacing', old, '--key', 'k')[0] == 0, 60), 'c4 got no vote')
    f.power_off(old)
    time.sleep(2)
    f.power_off(leader, away)
    f.start(away)
    elected = until(f.leader, 40)
    f.fw('controllers')
    if CASE and not elected:
        for c in 'c4', away:
            if f.fw('restore', c, '--reason', 'stuck', '--accept-data-loss')[0] == 0:
                break
        elected = until(f.leader, 40)
        f.fw('controllers')
    say('leader:', elected)
    return not elected


play(scenario, spares=1)
