"""The stores and the leader go down just after an order, so the new leader may show no status yet. A relay that restarts meanwhile says that a running service
does not exist, and that its empty list is fresh. The control does not restart the relays.
"""
import time

from harness.network import play, say
from harness.rig import CONTROL


def scenario(f):
    f.apply(), f.settle('v1')
    leader, f.tls.check_hostname = f.the_leader(), False  # A relay's certificate has no address.
    f.must('P1', 'Freeze', service='app'), f.kill(leader, *f.stores), f.the_leader()
    if not CONTROL:
        f.kill(*f.relays), f.start(*f.relays)
    time.sleep(10)
    answers = [f.call(at, 'Status/GetStatus', body, 5)[1] for at in f.relays for body in [{'service': 'app'}, {}]]
    for answer in answers:
        say({k: v if k != 'services' else [s['service'] for s in v] for k, v in answer.items()})
    say('hosts serve', f.served())
    return any(a.get('code') == 'not_found' or 'code' not in a and not a.get('services') for a in answers)


play(scenario)
