"""A `thaw` arrives while a rollback is being written. It is not refused, it ends the rollback's freeze, and a queued commit brings the fault back.
A script that thaws every few milliseconds stands in for bad luck. In the control it begins after the rollback."""
import random, time

from harness.network_trains import background, need, play, told, until
from harness.rig import CONTROL


def scenario(f):
    f.begin(rollout={'waves': [100], 'bake': '500ms'})
    f.reaches(f.merge('bad', 'harm'), 'live')
    f.apply(rollout={'every': '15s'})
    f.merge('queued')
    need(until(lambda: f.commit('queued').get('build'), 30), 'it was not built')
    answered = []

    def thaw():
        leader = f.leader()
        while not answered:
            f.ask('Thaw', at=leader, service='app', **f.ask('FindTarget', thaw={'service': 'app'}).get('target', {})), time.sleep(random.random() / 100)
    if not CONTROL:
        [background(thaw) for _ in range(12)], time.sleep(0.3)
    need(told(f, 'rollback', 'app', '--reason', 'it does harm') == 0, 'no rollback')
    answered.append(True)
    if CONTROL:
        told(f, 'thaw', 'app')
    again = until(lambda: f.ran('queued'), 30)
    told(f, 'audit', '--limit', '5'), told(f, 'history', 'app')
    return again


play(scenario, hosts=2)
