"""A host is off while an upgrade is rolled back and `delete fleetwave-agent` returns the fleet to its packages. It boots with every node in
reach, and starts the barred agent. The control leaves out the delete. CASE=delete leaves out the rollback.
"""
import time

from harness.network import play, say, upgrade
from harness.rig import CASE, CONTROL, until


def scenario(f):
    upgrade(f, 'bad-agent'), time.sleep(3)
    f.power_off('h1')
    if not CASE or CONTROL:
        f.do('rollback', 'fleetwave-agent', '--reason', 'bad')
    if not CONTROL:
        f.do('delete', 'fleetwave-agent', '--reason', 'back to the packages')
    time.sleep(8), f.start('h1')
    if started := until(lambda: f.agent_of('h1') == 'bad-agent', 15):
        say('h1 has started the agent that was taken away')
        say('it has left it' if until(lambda: f.agent_of('h1') == 'installed', 60) else 'it stays on it')
    return bool(started)


play(scenario)
