"""An upgrade has succeeded. A minute later its agent hangs on one host, and the operator rolls the upgrade back. The host reaches every
node, yet its launcher starts the barred agent again, long after the rollback was confirmed. The control rolls back without the hang.

CASE=crash: the host's link is down for the few seconds of the rollback, and the agent is killed as the link returns.
"""
import contextlib, os, signal, time

from harness.network import agent_pid, play, say, upgrade
from harness.rig import CASE, CONTROL, need, until


def scenario(f):
    upgrade(f, 'bad-agent')
    time.sleep(63)
    old = agent_pid(f, 'h1')
    need(old and f.agent_of('h1') == 'bad-agent', 'h1 was not upgraded')
    if not CONTROL and not CASE:
        f.fault('hang the agent', 'h1'), os.kill(old, signal.SIGSTOP)
    with f.cut('h1') if CASE and not CONTROL else contextlib.nullcontext():
        f.do('rollback', 'fleetwave-agent', '--reason', 'it hangs', lines=3)
        need(f.get('GetService', service='fleetwave-agent').get('barred'), 'nothing is barred')
        confirmed = time.time()
        time.sleep(3)
    if CASE:
        f.send([old], signal.SIGKILL)
    again = until(lambda: (pid := agent_pid(f, 'h1')) not in (old, None) and f.agent_of('h1') == 'bad-agent' and pid, 25)
    if again:
        say(f'h1 has started the barred agent anew, as process {again} after {old}, {time.time() - confirmed:.0f} s after the rollback was confirmed')
    time.sleep(5)
    print(*[line for line in open('logs/h1') if 'an agent' in line or 'the agent ' in line or 'handing' in line], sep='')
    return bool(again)


play(scenario)
