"""`apply` adds a `verify` that a commit fails, while that commit is being built. The build under the old commands goes on, and ships.
No fault is needed: the builder has two jobs. In CASE=failover it has one, and is cut off while the file is applied and the leader restarts.
CASE=build changes the build command instead. The control applies the file before the merge.
"""
import contextlib, time

from harness.network import play, say
from harness.rig import CASE, CONTROL, need, processes, until


def scenario(f):
    f.kill('b1'), f.args['b1'].extend(['--jobs', '1' if CASE == 'failover' else '2']), f.start('b1')
    first = f.commit('v1')
    f.push(), f.apply(build='if grep -q v2 src/conf; then sleep 12; fi\ncp -r src out')
    f.do('where', first, '--wait', '60s', lines=0)
    service = f.get('GetService', service='app')['service']
    if CASE == 'build':
        service['source']['buildCommand'] += '\ngrep -q v1 out/conf'
    else:
        service['source']['verifyCommand'] = 'grep -q v1 out/conf'
    if CONTROL:
        f.must('P1', 'ApplyService', service=service)
    second = f.commit('v2')
    f.push()
    need(until(lambda: processes('12'), 30), 'the build did not begin')
    with f.cut('b1') if CASE == 'failover' else contextlib.nullcontext():
        time.sleep(2), f.must('P1', 'ApplyService', service=service), say('applied; the commit is', f.where(second)[0])
        need(processes('12'), 'the build ended too soon')
        if CASE == 'failover':
            f.kill(leader := f.the_leader()), f.start(leader), f.the_leader()
    need(until(lambda: f.where(second)[0] in ('live', 'failed'), 90), 'the commit is neither live nor failed')
    f.fw('where', second), say('hosts serve', f.served())
    return 'v2' in f.served().values()


play(scenario, builders=1)
