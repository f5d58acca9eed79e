"""After a `secret set` hosts delete the previous build. A plain `rollback` then needs a download, and while the stores are down the bad build serves on.
Right: hosts keep two builds, and go back to build 1 without a store."""
import os, time

from harness.orders import WITH_SECRET, change_secret, nodes, served, service, set_secret, ship
from harness.rig import CONTROL, apply, fw, main, need, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    set_secret('one'), apply(service(WITH_SECRET))
    previous = ship(1)['release']['build']
    bad = ship(2)
    if not CONTROL:
        change_secret('two')
    until(lambda: 'holds ' + previous[:8] not in fw('hosts', 'show', 'us-east-1')[1] or time.sleep(1), 20)
    time.sleep(2)
    show('hosts', 'show', 'us-east-1')
    need(nodes('store'), 'no store was found')
    for pid in nodes('store'):
        os.kill(pid, 9)
    need(show('rollback', 'web', '--rollout', bad['id'])[0] == 0, 'the rollback failed')
    back = until(lambda: served(hosts) == ['1'] * 3, 40)
    print('hosts serve', served(hosts))
    return not back


main(scenario)
