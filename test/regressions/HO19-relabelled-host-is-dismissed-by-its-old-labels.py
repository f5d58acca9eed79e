"""A label is renamed in the safe order (widen hosts, relabel, narrow hosts) while a host's agent is down. The agent returns, is dismissed by its old label, and stops its program.
Right: a host that the service has selected all along serves throughout. CASE=plain: no node is down, but the host had another label set just before."""
import time

from harness.hosts import HOST, QUICK, agent, main, nodes, read, ship, small_fleet, stop, try_apply
from harness.rig import CASE, CONTROL, apply, get, must_fw, until, web, web_service


def scenario():
    small_fleet()
    web('build', before='time.sleep(3)', handle='if self.path == "/pid": return self.say(200, str(os.getpid()))')
    apply(web_service(QUICK + 'hosts: {tier: [web, front]}\n'))
    ship('web', '1')
    first = get(HOST, '/pid')[1]
    if CASE == 'plain':
        must_fw('hosts', 'label', 'h1', '--set', 'owner=shop', '--reason', 'test')
        until(lambda: 'new labels' in read('h1.log'), 10)
    elif not CONTROL:
        stop('h1')
    must_fw('hosts', 'label', 'h1', '--set', 'tier=front', '--reason', 'test')
    time.sleep(8 if CONTROL else 0)
    if not try_apply(web_service(QUICK + 'hosts: {tier: front}\n')):
        return False
    if nodes['h1'][0].poll() is not None:
        time.sleep(1)
        agent()
    answers, end = [], time.time() + 15
    while time.time() < end:
        answers.append(get(HOST, '/pid', timeout=2)[1])
        time.sleep(0.05)
    print({answer: answers.count(answer) for answer in answers}, '; the first process was', first)
    return answers[-1] != first


main(scenario)
