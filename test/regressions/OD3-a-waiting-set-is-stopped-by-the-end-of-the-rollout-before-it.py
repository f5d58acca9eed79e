"""A commit is rolling out in a service that has just been frozen, and an operator turns a flag off with `set --despite-freeze`. That advises `abort`,
after which the flag never goes out. With CASE=rollback there is no freeze at first, and the commit is rolled back. With CASE=file a file is waiting too.
With CASE=stage the rollout is a later stage's. Right: the flag goes out whatever becomes of that rollout. The control lets the rollout finish."""
import subprocess
import time

from harness.rig import BINARY, CASE, CONTROL, apply, main, need, show, until
from harness.tracks import everywhere, file, history, start
from harness.trains import freeze, land, order, two_stages

RUN = {'env': {'B': 'on'}}
SLOW = {'waves': [30, 100], 'bake': '6s'}


def scenario() -> bool:
    start(run=RUN)
    apply(file(run=RUN, rollout=SLOW, more=two_stages() if CASE == 'stage' else {}))
    land('a change', change=1)
    need(until(lambda: any(everywhere('change')[CASE == 'stage':]), 50), 'the rollout did not begin')
    rollout = history()[0]['id']
    if CASE == 'file':
        apply(file(run={'env': {'B': 'on', 'A': 'new'}}, rollout=SLOW))
    elif not CASE:
        freeze()
    setting = subprocess.Popen([BINARY, 'set', 'web', 'B=off', *['--despite-freeze'] * (not CASE)], stdout=open('set.log', 'w'), stderr=subprocess.STDOUT)
    time.sleep(1.5)
    if not CONTROL:
        order(*('rollback', 'web', '--rollout', rollout, '--reason', 'bad') if CASE == 'rollback' else ('abort', rollout))
    arrived = until(lambda: everywhere('B') == ['off'] * 3, 60 if CONTROL else 35)
    print(open('set.log').read(), 'set has exited with', setting.poll(), 'and hosts have', everywhere('B'))
    show('status', 'web')
    return not arrived


main(scenario)
