"""A fix goes out by `ship --build`. When a later commit fails in a wave, the train searches among the commits before the fix, and ships one.
Every host loses the fix. They must keep it, as they do after `ship --commit`."""
import time

from harness.rig import CONTROL, apply, main, show, until
from harness.trains import begin, built, ever, freeze, land, order, reaches, service, tell, thaw


def scenario():
    begin(hosts=2)
    apply(service(rollout={'waves': [50, 100], 'bake': '1s'}))
    freeze()
    for name in 'abc':
        built(land(name, **{name: 1}))
    fix = land('security fix', fix=1)
    build = built(fix)
    order('ship', '-s', 'web', '--despite-freeze', *(['--commit', fix] if CONTROL else ['--build', build]))
    since = time.time()
    bad = land('crashes', crash=0)
    built(bad)
    time.sleep(2)
    thaw()
    reaches(bad, 'failed', seconds=120)
    until(lambda: all(ever(lambda files: 'fix' not in files, since, [host]) for host in range(6)), 20)
    tell()
    show('history', 'web')
    return ever(lambda files: 'fix' not in files, since)


main(scenario)
