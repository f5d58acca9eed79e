"""An order reaches the leader just after a thaw. A secret then goes out with a new build, and not ahead of it. The secret is wrong, so the sound build is barred.
CASE=label: a host that has just been moved behind an approval gets the unapproved build.
The two orders must be about one write of the log apart, so this tries up to 12 times. In the control the order comes two seconds before the thaw."""
import base64, time

from harness.network_trains import background, need, now, play, told, until
from harness.rig import CASE, CONTROL


def with_a_thaw(f, n, method, **body):
    leader, at, answers = f.leader(), now() + 2.5, []

    def give(at, method, body):
        f.ask('Describe', at=leader)  # This opens the connection.
        time.sleep(max(0, at - now())), answers.append(f.ask(method, at=leader, **body))
    for order in [background(give, at, 'Thaw', {'service': 'app', **f.ask('FindTarget', thaw={'service': 'app'}).get('target', {})}), background(give, at + (-2 if CONTROL else 0.0005 * 2 ** (n % 4)), method, body)]:
        order.join()
    return any(answers)


def attempt(f, n):
    f.must('freeze', 'app', '--reason', 'wait')
    sound = f.merge(f'sound{n}')
    need(until(lambda: f.commit(sound).get('build'), 60), 'it was not built')
    if CASE == 'label':
        moved = with_a_thaw(f, n, 'ChangeNode', name='h2', action='ACTION_LABEL', setLabels={'early': 'no'})
        f.reaches(sound, 'at_gate')
        if moved and 'h2' in f.ran(sound):
            return told(f, 'audit', '--limit', '3'), told(f, 'show', 'app'), print('the unapproved build was started on', f.ran(sound))
        f.must('hosts', 'label', 'h2', '--set', 'early=yes')
        return False
    with_a_thaw(f, n, 'SetSecret', service='app', name='token', value=base64.b64encode(b'wrong').decode(), rollOut=True)
    need(until(lambda: f.barred or f.where(sound)[0] == 'live', 90), 'no result')
    if f.barred:
        told(f, 'history', 'app'), told(f, 'where', f.ids[sound])
    return f.barred


def scenario(f):
    f.must('secret', 'set', 'app', 'token', input='right')
    f.begin(env={'TOKEN': {'secret': 'token'}}, rollout={'bake': '500ms'})
    if CASE == 'label':
        for host in 'h1', 'h2':
            f.must('hosts', 'label', host, '--set', 'early=yes')
        f.apply(stages=[{'name': 'first', 'hosts': {'early': 'yes'}}, {'name': 'rest', 'approval': True}])
    return any(attempt(f, n) for n in range(3 if CONTROL else 12))


play(scenario, hosts=4)
