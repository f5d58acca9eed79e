"""A controller is off while another is replaced. It returns as a third one dies: two of the three voters are up and connected, and never elect a leader.
Right: they elect one, and a rollback is carried out. With CASE=old-disk it was up throughout, and returns with a disk from before the change."""
import time

from harness.network import play, say
from harness.rig import CASE, CONTROL, need, until


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    leader, away, old = f.roles()
    f.power_off(away), f.snapshot(away)
    if CONTROL or CASE:
        f.start(away), f.rejoined(away)
        leader, old = [c for c in f.roles() if c != away]
    f.add_controller('c4')
    need(until(lambda: f.fw('controllers', 'promote', 'c4', '--replacing', old, '--key', 'k')[0] == 0, 60), 'c4 got no vote')
    f.power_off(old)
    time.sleep(2)
    f.power_off(leader, away)
    if CASE and not CONTROL:
        f.go_back(away)
    f.start(away)
    elected = until(f.leader, 40)
    f.fw('controllers')
    f.fw('rollback', 'app', '--reason', 'bad')
    back = f.all_serve('v1', 10)
    say('leader:', elected, 'hosts:', f.served())
    return not back


play(scenario, spares=1)
