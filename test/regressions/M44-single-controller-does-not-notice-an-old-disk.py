"""A single controller whose stores have been retired comes back with an old disk. It answers at once, and has lost a confirmed rollback, although its relay has the newer goal.
Right: it notices, and waits or asks for `keep`."""
import time

from harness.network import play
from harness.rig import CONTROL, need


def scenario(f):
    f.apply()
    f.settle('v1')
    rollout = f.settle('v2')
    for store in f.stores:
        f.do('hosts', 'revoke', store, '--reason', 'gone'), f.do('hosts', 'retire', store, '--reason', 'gone'), f.power_off(store)
    f.power_off('c1'), f.snapshot('c1'), f.start('c1'), f.rejoined('c1')
    f.do('rollback', 'app', '--reason', 'bad')
    need(f.all_serve('v1'), 'the hosts did not go back')
    f.power_off('c1')
    if not CONTROL:
        f.go_back('c1')
    f.start('c1')
    time.sleep(10)
    f.fw('history', 'app'), f.fw('status', 'app')
    record = f.rollout(rollout)
    return bool(record) and 'withdrawal' not in record and not f.ask('GetService', service='app').get('awaitsKeep')


play(scenario, controllers=1)
