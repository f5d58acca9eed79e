"""The backup is taken while a rollout of web runs in its first stage. Later a host is labelled out of that stage, and into the service db.
The restore takes those labels away, and stops db there before any `keep`. Right: the host keeps them. The control takes the backup after the rollout."""
import time

from harness.operations import AGENTS, backup, expect, findings, fleet, restore, service, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    host = AGENTS[0]
    for name in AGENTS[:2]:
        must_fw('hosts', 'label', name, '--set', 'ring=early')
    must_fw('hosts', 'label', AGENTS[2], '--set', 'tier=db')
    apply(service(more='stages: [{name: first, hosts: {ring: early}}, {name: rest}]', bake='4s')), ship('b1'), expect('b1')
    apply(service(name='db', port=8081, more='hosts: {tier: db}')), ship('d1', name='db')
    ship('b2', '--detach')
    if CONTROL:
        expect('b2')
    backup(), expect('b2')
    must_fw('hosts', 'label', host, '--remove', 'ring', '--set', 'tier=db')
    expect('d1', 'NOTHING', 'd1', port=8081)
    restore(), time.sleep(5), tell('db before keep', 8081)
    must_fw('keep', '--thaw'), time.sleep(10), show('hosts', 'show', host), print('doctor finds', findings())
    return tell('db after keep', 8081)[0] != 'd1'


main(scenario)
