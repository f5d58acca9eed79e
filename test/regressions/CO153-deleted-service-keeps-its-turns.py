"""A service with `max_unavailable` is deleted during a rollout, and applied again. Its first ship waits for nine minutes, with nothing
running, for hosts to take turns in a rollback to a release that no longer exists. With a deadline of 40 s it is rolled back. No fault is needed.
The control deletes the service when it is idle. In CASE=stage nothing is deleted: the first rollout to a second stage is aborted.
"""
import time

from harness.network import play, say
from harness.rig import CASE, CONTROL, need, until

BOUND = {'maxUnavailable': {'hosts': 1}, 'deadline': 40}


def second_stage(f):
    f.apply(bake=5, **BOUND)
    service = f.get('GetService', service='app')['service']
    service['stages'] = [{'name': 'one', 'hosts': {'labels': {'name': {'anyOf': ['h1']}}}}, {'name': 'two'}]
    f.must('P1', 'ApplyService', service=service), f.settle('v1')
    need(until(lambda: f.serves('h2'), 20), 'the second stage did not begin')
    time.sleep(8) if CONTROL else f.do('abort', 'app', '--reason', 'wrong build', lines=1)
    f.fw('thaw', 'app', lines=1)
    ending = f.outcome(f.ship('v2'), 60)
    f.fw('status')
    return ending[0] != 'OUTCOME_SUCCEEDED'


def scenario(f):
    f.apply(**BOUND), f.settle('v1')
    if not CONTROL:
        f.apply(bake=20, **BOUND), f.opened(f.ship('v2'), 'reached')
    f.do('delete', 'app', '--reason', 'start afresh', lines=1)
    need(f.all_serve(None), 'the hosts did not stop')
    f.apply(**BOUND)
    ending = f.outcome(f.ship('v3'), 60)
    f.fw('status'), say('hosts serve', f.served())
    return not f.all_serve('v3', 5) or ending[0] != 'OUTCOME_SUCCEEDED'


play(second_stage if CASE == 'stage' else scenario)
