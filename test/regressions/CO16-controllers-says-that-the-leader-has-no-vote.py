"""A controller has an old disk from when it was the only voter. Until it has caught up, `fleetwave controllers` takes the voters from it, and says that the leader has no vote.
Right: the list has the leader's voters."""
import json, time

from harness.network import play
from harness.rig import CONTROL, until


def scenario(f):
    f.apply()
    f.power_off('c1'), f.snapshot('c1'), f.start('c1'), f.rejoined('c1')
    for c in ['c2', 'c3']:
        f.add_controller(c), f.do('controllers', 'promote', c)
    f.power_off('c1')
    if not CONTROL:
        f.go_back('c1')
    f.the_leader()
    with f.split(['c2', 'c3'], ['c1'], 'no-dial'):
        f.start('c1')
        time.sleep(3)
        f.fw('controllers')
        wrong = lambda: [row for row in json.loads(f.do('controllers', '--json', lines=0))['controllers'] if row['state'] == 'leads' and not row['votes']]
        return until(wrong, 15)


play(scenario, controllers=1, spares=2, hosts=1)
