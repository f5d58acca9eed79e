"""A new `listen` has succeeded in the first stage, and waits for approval. Then the relays go down. `endpoints` and `dns` now give the later
stage's hosts with the new port, on which they do not listen, so a balancer loses them although they all serve.
Right: each is listed with the port of its own stage's release. In the control the change is of a variable."""
import json
import time

from harness.operations import RELAYS, TWO_STAGES, expect, fleet, service, settle, ship, stop
from harness.rig import CONTROL, apply, get, main, must_fw, need, until


def listed():
    addresses = sorted(e['address'] for e in json.loads(must_fw('endpoints', 'web', '--json').splitlines()[-1])['endpoints'])
    return {a: get(a.split(':')[0], port=int(a.split(':')[1]))[0] for a in addresses}


def scenario():
    fleet(), apply(service(more=TWO_STAGES)), ship('b1'), must_fw('approve', 'web'), expect('b1')
    apply(service(env='A: "1"', more=TWO_STAGES) if CONTROL else service(port=8081, more=TWO_STAGES))
    settle()
    print('with the relays:', before := listed())
    need(list(before.values()) == [200] * 3, 'the hosts do not serve')
    stop(*RELAYS)
    need(until(lambda: 'silent or unhealthy' in must_fw('endpoints', 'web'), 40), 'the hosts are not silent')
    time.sleep(5)
    print('without them:', after := listed())
    return list(after.values()) != [200] * 3


main(scenario)
