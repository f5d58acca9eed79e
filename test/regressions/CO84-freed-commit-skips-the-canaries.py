"""A held commit is freed just after a thaw, while the train is about to take a build that has passed without it. The train takes the build with it,
which no canary has run. The two orders must be about one write of the log apart, so this tries up to 20 times. In the control they are two seconds apart."""
import time

from harness.network_trains import background, need, now, play, told, until
from harness.rig import CONTROL


def attempt(f, n):
    bad, sound, leader = f'held{n}', f'sound{n}', f.leader()
    f.must('freeze', 'app', '--reason', 'wait')
    f.merge(bad), f.merge(sound)
    need(until(lambda: f.commit(sound).get('build'), 60), 'it was not built')
    f.must('hold', f.ids[bad], '--reason', 'not yet'), f.must('thaw', 'app')
    need(until(lambda: f.ran(sound, f.canaries), 60, 0.02), 'no run on the canaries')
    f.must('freeze', 'app', '--reason', 'wait')
    need(until(lambda: f.passed(sound), 60), 'it did not pass')

    def give(at, method, **body):
        f.ask('Describe', at=leader)  # This opens the connection.
        time.sleep(max(0, at - now())), f.ask(method, at=leader, service='app', **body)
    freeze, at = f.ask('FindTarget', thaw={'service': 'app'}).get('target', {}), now() + 1
    for order in [background(lambda: give(at, 'Thaw', **freeze)), background(lambda: give(at + (2 if CONTROL else 0.0005 * 2 ** (n % 6)), 'FreeCommit', commit=f.ids[bad]))]:
        order.join()
    f.reaches(bad, 'live')
    first = min((e for e in f.events('start') if bad in e['v'].split() and e['host'] in f.counted), key=lambda e: e['t'])
    tried = [round(first['t'] - e['t'], 1) for e in f.events('start') if e['build'] == first['build'] and e['host'] in f.canaries and e['t'] < first['t']]
    print(f'try {n}: canaries had started the build this many seconds before {first["host"]} did: {tried}')
    return max(tried, default=0) < 1.5


def scenario(f):
    f.begin(rollout={'waves': [100], 'bake': '2s'})
    shown = any(attempt(f, n) for n in range(6 if CONTROL else 20))
    told(f, 'show', 'app')
    return shown


play(scenario, hosts=2, canaries=2)
