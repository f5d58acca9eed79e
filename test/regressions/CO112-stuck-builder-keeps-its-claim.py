"""The disk of the builder that made the last build hangs. That builder claims the next commit and keeps extending the claim, so the other
builder, which is sound and idle, never gets it. source.timeout is 20 s. The control has no fault.

A number after the binary's path is how many seconds to wait; 1830 outlasts the promised 30 minutes.
"""
import contextlib, sys, time

from harness.network import frozen_disk, play, say
from harness.rig import CONTROL, until

PATIENCE = int(sys.argv[2]) if sys.argv[2:] and sys.argv[2].isdigit() else 150


def scenario(f):
    first = f.commit('v1')
    f.push(), f.apply(build='cp -r src out')
    service = f.get('GetService', service='app')['service']
    service['source']['buildTimeoutMs'] = 20000
    f.must('P1', 'ApplyService', service=service)
    f.do('where', first, '--wait', '60s', lines=0)
    warm = f.get('GetCommit', commit=first)['commit']['builder']
    with contextlib.nullcontext() if CONTROL else frozen_disk(f, warm):
        say(f'the builder with the fault is {warm}'), time.sleep(3)
        second, began = f.commit('v2'), time.time()
        f.push()
        live = until(lambda: time.sleep(2) or f.where(second)[0] == 'live', PATIENCE)
        say(f'{time.time() - began:.0f} s after the merge, hosts serve', f.served())
        f.fw('where', second), f.fw('status'), f.fw('doctor', lines=30)
    return not live


play(scenario, builders=2, disks='b')
