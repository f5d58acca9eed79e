"""In the bake of an upgrade, the new agent is killed once on each of two hosts. The sound agent is barred. The control kills nothing.

CASE=pause: the two are paused for 20 s instead. CASE=one: only one is killed.
"""
import signal

from harness.network import agent_pid, play, upgrade
from harness.rig import CASE, CONTROL, need


def scenario(f):
    upgrade(f, 'sound-agent', '--waves', '50,100', '--bake', '10s', '--detach')
    rollout = f.get('ListRollouts', service='fleetwave-agent', limit=1)['rollouts'][0]
    need(f.opened(rollout, 'reached'), 'no bake')
    wave = [h for h in f.hosts if f.agent_of(h) == 'sound-agent'][:0 if CONTROL else 1 if CASE == 'one' else 2]
    f.fault(CASE or 'kill', *wave), f.send([agent_pid(f, h) for h in wave], signal.SIGSTOP if CASE == 'pause' else signal.SIGKILL)
    f.outcome(rollout, 120), f.fw('status', 'fleetwave-agent')
    return bool(f.get('GetService', service='fleetwave-agent').get('barred'))


play(scenario, hosts=4)
