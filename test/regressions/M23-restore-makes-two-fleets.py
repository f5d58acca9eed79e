"""`restore` is given on a controller that is only cut off from the other two. Both sides then lead, give their hosts different goals and confirm orders, and one side's are lost when the network heals.
Right: the restore is refused, or only one side confirms orders."""
import time

from harness.network import play, say
from harness.rig import CONTROL


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    leader, other, alone = f.roles()
    confirmed = []
    with f.split([alone, 's2', 'r2', 'h2'], [leader, other, 's1', 'r1', 'h1']):
        time.sleep(5)
        if not CONTROL and f.fw('restore', alone, '--reason', 'fire', '--accept-data-loss')[0] == 0:
            time.sleep(5)
        for c in [alone, leader]:
            if f.order('ApplyService', at=c, patience=10, service={'name': f'from-{c}', 'run': {'command': ['true']}}):
                confirmed.append(f'from-{c}')
        f.order('Rollback', at=leader, service='app', patience=10)
        time.sleep(4)
        say('leaders:', [c for c in f.controllers if f.ask('Describe', at=c).get('isLeader')], 'hosts:', f.served(), 'confirmed services:', confirmed)
    time.sleep(20)
    lists = {c: [s['service']['name'] for s in answer['services']] for c in f.controllers if (answer := f.ask('ListServices', at=c))}
    say('with the network whole, the services are', lists)
    return any(name not in names for names in lists.values() for name in confirmed)


play(scenario)
