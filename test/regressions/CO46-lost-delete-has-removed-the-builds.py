"""A bare majority that cannot call the stores takes a `delete`, which is never confirmed. The stores remove the service's builds all the same. One lost disk then undoes the delete.
Right: either the service is deleted, or its kept releases can still be gone back to."""
import os, time

from harness.network import background, play, say
from harness.rig import CONTROL, until


def scenario(f):
    f.apply()
    first = f.settle('v1')
    for version in 'v2', 'v3', 'v4', 'v5':
        f.settle(version)
    leader, wiped, early = f.roles()
    held = lambda: {s: len(os.listdir(f'data/{s}/builds')) for s in f.stores}
    say('builds in the stores:', held())
    f.power_off(early)
    time.sleep(2)
    with f.split([leader, wiped], f.stores, 'no-dial'):
        if not CONTROL:
            background(f.fw, 'delete', 'app', '--reason', 'unused', timeout=40)
        time.sleep(45)
        say('builds in the stores:', held())
        f.power_off(leader, wiped), f.wipe(wiped)
    f.start(wiped, early)
    if not until(f.leader, 30):
        f.start(leader)
    f.get('ListAudit')
    if not f.ask('GetService', service='app'):
        return False
    time.sleep(10)
    f.fw('history', 'app'), f.fw('status', 'app')
    f.fw('rollback', 'app', '--to', first['id'], '--reason', 'bad')
    back = f.all_serve('v1', 30)
    say('hosts:', f.served(), 'builds in the stores:', held())
    return not back


play(scenario)
