"""A service is rolled back, which freezes it, and commits go on being merged and built. The stores have room for about 30 builds.

The fault is that the waiting builds fill the stores, so that nothing ships, not even after the thaw.
CASE=freeze uses a plain freeze. CONTROL=1 gives the stores ten times the room."""

import os, time

from harness.rig import CASE, CONTROL
from harness.stress import ask, build, fleet, live, main, merge, must, need, nodes, number, say, service, sh, show, stage, tip


def scenario():
    fleet(3, disks={s: 900 if CONTROL else 90 for s in ('s0', 's1', 's2')})
    fresh = dict(build=build(20, 'head -c 3000000 /dev/zero | openssl enc -aes-128-ctr -K $(printf %.32s $FLEETWAVE_COMMIT) -iv 0 2>/dev/null >out/blob'))
    service('web', 8080, fresh)
    service('other', 8081, fresh)
    need(live('web', tip('web')) and live('other', tip('other')), 'the first builds')
    room = lambda: sh('df -m --output=used,size disks/s0 disks/s1 disks/s2 | tail -n 3').split()
    for _ in range(2):
        say('a commit is live after', need(live('web', merge('web')), 'a commit'), room())
    must('freeze' if CASE == 'freeze' else 'rollback', 'web', '--reason', 'an incident')
    for _ in range(45):
        merge('web')
        time.sleep(0.8)
    time.sleep(3)
    say('MB used and in all:', room(), 'builds in s0:', len(os.listdir(nodes['s0'].data + '/builds')))
    other = merge('other')
    during = live('other', other, 25)
    say('a commit of another service is live after', during)
    show('status', lines=24)
    fix = merge('web')
    time.sleep(3)
    show('thaw', 'web')
    after = live('web', fix, number('WAIT_S', 90))
    say('after the thaw the fix is live after', after, "and the other service's commit is", stage('other', other), room())
    if not after:
        show('status', lines=30)
        show('where', fix)
        stored = [c for c in ask('ListCommits', service='web')['commits'] if c.get('build') and 'shipped' not in c]
        say('builds of waiting commits:', len(stored))
        show('ship', '--commit', stored[-1]['id'], '-s', 'web', lines=3)
        say('after that order the fix is live after', live('web', fix, 70))
    return not (after and during)


main(scenario)
