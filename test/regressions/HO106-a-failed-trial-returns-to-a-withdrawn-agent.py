"""An agent on trial hangs before its first turn. Meanwhile `delete fleetwave-agent` returns the fleet to its packages. The launcher reaches
every node, but asks none, and starts the rolled-out agent before. In the control the hung agent is killed after the order."""
import os, signal, time

from harness.network import agent_pid, play, say, upgrade
from harness.rig import CONTROL, need


def scenario(f):
    upgrade(f, 'bad-agent'), time.sleep(3)
    upgrade(f, 'hung-agent', '--waves', '100', '--bake', '1s', '--detach')
    end = time.time() + 60
    while f.agent_of('h1') != 'hung-agent':
        need(time.time() < end, 'no trial began')
        time.sleep(0.001)
    os.kill(hung := agent_pid(f, 'h1'), signal.SIGSTOP)
    f.do('abort', 'fleetwave-agent', '--reason', 'it hangs')
    f.do('delete', 'fleetwave-agent', '--reason', 'back to the packages')
    confirmed = time.time()
    time.sleep(5)
    if CONTROL:
        os.kill(hung, signal.SIGKILL)
    while time.time() < confirmed + 45 and (now := f.agent_of('h1')) != 'bad-agent':
        time.sleep(0.005)
    say(f'h1 runs {now}, {time.time() - confirmed:.0f} s after the order')
    print(*[line for line in open('logs/h1') if 'an agent' in line or 'the agent ' in line or 'handing' in line], sep='')
    return now == 'bad-agent'


play(scenario)
