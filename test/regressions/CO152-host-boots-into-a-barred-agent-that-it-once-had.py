"""Agents A and B have succeeded, and A is rolled out again. A host takes it, and loses power. The rollout is rolled back, which bars A.
The host comes back cut off, and starts the candidate A in place of its last good agent, B. In CASE=abort the rollout is aborted, and the host
comes back in a sound fleet. The control rolls out a new agent C in place of A.
"""
import contextlib, time

from harness.network import play, say, upgrade
from harness.rig import CASE, CONTROL, need, until


def scenario(f):
    f.apply(), f.settle('v1'), upgrade(f, 'agent-a'), upgrade(f, 'agent-b'), time.sleep(3)
    bad = 'agent-c' if CONTROL else 'agent-a'
    upgrade(f, bad, '--waves', '100', '--bake', '60s', '--detach')
    need(until(lambda: f.agent_of('h1') == bad, 60), 'h1 did not take the candidate'), time.sleep(5)
    f.power_off('h1'), f.do(CASE or 'rollback', 'fleetwave-agent', '--reason', 'bad')
    need(until(lambda: f.agent_of('h2') == 'agent-b', 60), 'h2 did not go back'), time.sleep(3)
    say('barred:', f.get('GetService', service='fleetwave-agent').get('barred'))
    seen = []
    with f.cut('h1') if not CASE else contextlib.nullcontext():
        f.start('h1')
        end = time.time() + 25
        while time.time() < end:
            if (agent := f.agent_of('h1')) not in seen[-1:]:
                seen.append(agent), say('h1 runs', agent)
            time.sleep(0.02)
    return bad in seen


play(scenario)
