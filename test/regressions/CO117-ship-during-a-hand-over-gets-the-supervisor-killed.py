"""After an upgrade's rollback a supervisor is asked to hand over, and waits for an idle client. A sound build that takes 12 s to start is
shipped just then, so the supervisor rightly stays. The agent never asks again: it kills it in full traffic. The control ships nothing.
"""
import socket, time

from harness.network import BEGAN, background, play, say, upgrade
from harness.rig import CONTROL, PYTHON, get, need, until, web


def scenario(f):
    def client():
        while True:
            answers.append((round(time.time() - BEGAN), *get(address, '/slow', timeout=20)[:2]))
            time.sleep(0.02)

    answers, address = [], f.ip['h1']
    upgrade(f, 'new-agent')
    f.run = {'command': [PYTHON, 'app.py'], 'drainMs': 5000}
    f.apply()
    slow = 'if self.path == "/slow": time.sleep(1)'
    web('one', handle=slow), web('two', '2', handle=slow, before='time.sleep(12)')
    f.do('ship', 'one', '-s', 'app', lines=1)
    for _ in range(3):
        background(client), time.sleep(0.3)
    idle = socket.create_connection((address, 8080))
    idle.sendall(b'GET / HTTP/1.1\r\nHost: app\r\n\r\n')
    first = f.supervisor('h1')
    f.do('rollback', 'fleetwave-agent', '--reason', 'second thoughts')
    need(until(lambda: get(address)[2].get('Connection') == 'close', 140), 'no hand-over began')
    say('the hand-over has begun')
    if not CONTROL:
        f.do('ship', 'two', '-s', 'app', lines=1)
    until(lambda: f.supervisor('h1') != first, 150), time.sleep(4)
    failed = [a for a in answers if a[1] != 200]
    say(f'{len(failed)} of {len(answers)} requests failed:', *set(failed))
    return bool(failed)


play(scenario, hosts=1)
