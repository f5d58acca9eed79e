"""A bare majority takes a `ship` just after it has lost its stores, and shows it as rolled back at the deadline. After one lost disk that rollout does not exist, and the same order with the same key succeeds.
Right: the ending that was shown stays, or none is shown for a rollout that one disk can lose."""
import time

from harness.network import play
from harness.rig import CONTROL, until


def scenario(f):
    f.apply()
    build = f.settle('v1')['release']['build']
    f.settle('v2')
    f.apply(bake=6, deadline=20)
    ship = ['ship', '--build', build, '-s', 'app', '--key', 'once']
    leader, wiped, early = f.roles()
    f.power_off(early)
    time.sleep(2)
    if CONTROL:
        f.do(*ship, '--detach')
    f.power_off(*f.stores)
    f.fw(*ship, timeout=40, lines=3)
    listed = (until(lambda: f.ask('ListRollouts', service='app'), 25) or {}).get('rollouts', [])
    if len(listed) < 3 or not (shown := f.outcome(listed[0], 25)):
        return False
    f.fw('watch', 'app', lines=3)
    f.power_off(leader, wiped), f.wipe(wiped)
    f.start(wiped, early, *f.stores)
    if not until(f.leader, 30):
        f.start(leader)
    f.get('ListServices')
    f.fw('history', 'app'), f.fw('show', listed[0]['id'], lines=2)
    later = f.outcome(listed[0], 10)
    f.fw(*ship, lines=2)
    return later != shown


play(scenario)
