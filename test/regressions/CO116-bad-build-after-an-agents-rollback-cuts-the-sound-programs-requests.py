"""An upgrade is rolled back, and within a minute somebody ships a build that crashes as it starts. The sound program serves throughout, but
the agent kills its supervisor, and every request under way fails. No node has any fault. The control leaves out the agent's rollback.
"""
import time

from harness.network import background, play, say, upgrade
from harness.rig import CONTROL, PYTHON, get, need, web


def scenario(f):
    def client(host):
        while True:
            answers.append((host, *get(f.ip[host], '/slow', timeout=20)[:2]))
            time.sleep(0.02)

    answers = []
    upgrade(f, 'new-agent')
    f.run = {'command': [PYTHON, 'app.py']}
    f.apply()
    web('good', handle='if self.path == "/slow": time.sleep(1)'), web('bad', '2', before='sys.exit(1)')
    f.do('ship', 'good', '-s', 'app', lines=1)
    for host in f.hosts * 3:
        background(client, host), time.sleep(0.2)
    if not CONTROL:
        f.do('rollback', 'fleetwave-agent', '--reason', 'second thoughts')
    time.sleep(8)
    before = {h: f.supervisor(h) for h in f.hosts}
    need(all(status == 200 for _, status, _ in answers), 'a request failed before the ship')
    f.fw('ship', 'bad', '-s', 'app', lines=2), time.sleep(5)
    failed = [a for a in answers if a[1] != 200]
    say(f'{len(failed)} of {len(answers)} requests failed:', *set(failed))
    say('supervisors:', before, 'then', {h: f.supervisor(h) for h in f.hosts})
    return bool(failed)


play(scenario)
