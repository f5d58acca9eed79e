"""A build fails to start on the hosts of its fourth wave only. The fix must then sit through a canary run of over three bakes, so it needs over seven
in all, where five did: 35 minutes in place of 25 with `bake: 5m`. Right: it sets out after one bake, as in the control, which holds no commits."""
import os, time

from harness.rig import CONTROL, apply, main, need, show, until, write
from harness.trains import PROGRAM, begin, land, reaches, service, stage, tell, with_canaries

BAKE = 6
ONLY_FOUR_START = '''
import os
if os.path.exists('f/greedy') and len(os.listdir('/run/started')) >= 4: os._exit(1)
if os.path.exists('f/greedy'): open(f'/run/started/{os.getpid()}', 'w').close()
'''


def scenario():
    os.mkdir('/run/started'), os.chmod('/run/started', 0o777)
    begin(hosts=2)
    apply(service(hold=not CONTROL, rollout=with_canaries(1, waves=[20, 40, 60, 100], bake=f'{BAKE}s')))
    write('src/app/app.py', ONLY_FOUR_START + PROGRAM)
    bad = reaches(land('greedy', greedy=1), 'rolling_out')
    need(until(lambda: stage(bad) != 'rolling_out', 90) and stage(bad) != 'live', 'the rollout did not fail')
    began, fix = time.time(), land('the fix', greedy=None, fix=1)
    reaches(fix, 'rolling_out', seconds=200)
    bakes = (time.time() - began) / BAKE
    show('history', 'web'), tell(fix)
    print(f'the fix set out after {bakes:.1f} bakes')
    return bakes > 3


main(scenario)
