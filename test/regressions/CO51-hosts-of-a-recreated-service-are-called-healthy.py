"""A service is deleted, its programs stop, and its file is applied again. `hosts` then says that every host is healthy on the former build, while nothing runs.
Right: "runs nothing", as it says under a new leader."""
import time

from harness.network import play, say
from harness.rig import CONTROL, need


def scenario(f):
    f.apply()
    f.settle('v1')
    f.do('delete', 'app', '--reason', 'a mistake')
    need(f.all_serve(None), 'the programs did not stop')
    time.sleep(20)
    if CONTROL:
        f.kill('c1'), f.start('c1'), f.the_leader()
    f.apply()
    time.sleep(30)
    need(f.all_serve(None), 'a program has started')
    say('hosts:', f.served())
    f.fw('hosts'), f.fw('hosts', 'show', 'h1')
    return any(f.report_of(host)['servingBuild'] for host in f.hosts)


play(scenario, controllers=1)
