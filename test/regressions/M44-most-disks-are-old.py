"""A rollback is confirmed while one controller of three is down. The other two return on disks from before it, beside that one, while the stores are down. They answer that there was none.
Right: they wait for a store. CASE=stale: one store had missed the rollback too, and is back, while the relays are not. The control has sound disks."""
from harness.network import play
from harness.rig import CASE, CONTROL, until


def scenario(f):
    f.apply()
    f.settle('v1')
    bad = f.settle('v2')
    *pair, lagging = f.roles()
    f.power_off(lagging, *['s1'] * bool(CASE))
    for c in pair:
        f.kill(c), f.snapshot(c), f.start(c), f.rejoined(c)
    f.do('rollback', 'app', '--reason', 'bad')
    f.power_off(*pair, *f.stores[bool(CASE):], *f.relays)
    for c in pair * (not CONTROL):
        f.go_back(c)
    f.start(*f.controllers, *['s1'] * bool(CASE))
    answer = until(lambda: f.ask('GetRollout', rollout=bad['id']), 25)
    f.fw('controllers')
    return bool(answer) and 'withdrawal' not in answer


play(scenario)
