"""An operator freezes a service for maintenance. Meanwhile a later stage's verdict withdraws a release. The operator's thaw is not refused
and names nothing, and the fault goes out again. In the control the same operator's `rollback` takes the verdict's place."""
import time

from harness.network_trains import need, play, told, until
from harness.rig import CONTROL


def scenario(f):
    f.begin(rollout={'waves': [50, 100], 'bake': '2s'})
    f.apply(stages=[{'name': 'first', 'hosts': {'name': 'h1'}}, {'name': 'rest'}])
    f.merge('bad', 'harm' if CONTROL else 'crash-on h2,h3,h4,h5')
    need(until(lambda: 'taking it to stage rest' in f.where('bad')[1], 60, 0.05), 'it did not reach the second stage')
    f.must('freeze', 'app', '--reason', 'maintenance')
    f.merge('unrelated')
    need(until(lambda: f.where('unrelated')[0], 30), 'the commit was not seen')
    if CONTROL:
        f.must('rollback', 'app')
    need(until(lambda: f.barred, 90), 'no verdict')
    time.sleep(3)
    told(f, 'status', 'app')
    if told(f, 'thaw', 'app'):
        return False
    again = until(lambda: f.ran('unrelated', ['h2', 'h3', 'h4', 'h5']), 40)
    told(f, 'history', 'app')
    return again


play(scenario, hosts=5)
