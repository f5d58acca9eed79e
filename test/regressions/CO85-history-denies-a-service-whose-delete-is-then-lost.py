"""A bare majority that cannot call the stores takes a `delete`, which is never confirmed. `ListRollouts` says that the service does not exist.
One lost disk then brings the service back. The control asks `ListCommits` instead."""
import time

from harness.network import background, play, say
from harness.rig import CONTROL, until


def scenario(f):
    f.apply(), f.settle('v1'), time.sleep(4)
    leader, wiped, early = f.roles()
    f.power_off(early)
    time.sleep(2)
    with f.split([leader, wiped], f.stores, 'no-dial'):
        background(f.fw, 'delete', 'app', '--reason', 'unused', timeout=8)
        time.sleep(3)
        say('the answer:', answer := f.call(leader, 'ListCommits' if CONTROL else 'ListRollouts', {'service': 'app'}, 8))
        f.fw('history', 'app', timeout=8)
        time.sleep(6)
        f.power_off(leader, wiped), f.wipe(wiped)
    f.start(wiped, early)
    if not until(f.leader, 30):
        say(f.why_waiting()), f.start(leader)
    f.get('ListAudit')
    return f.fw('history', 'app')[0] == 0 and 'no service is called' in str(answer)


play(scenario)
