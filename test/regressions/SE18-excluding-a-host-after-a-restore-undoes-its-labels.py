"""A host is moved from one tier to another after the backup. It is away during the restore, and is excluded. On its return it gets its old labels: it stops
its service, and starts the old one with a secret that was set after it left. Right: it keeps the labels in its certificate."""
import time

from harness.operations import AGENTS, backup, expect, fleet, restore, secret, service, ship, start, stop, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    for host, tier in zip(AGENTS, ['web', 'web', 'db']):  # noqa: B905
        must_fw('hosts', 'label', host, '--set', f'tier={tier}')
    secret('old'), apply(service('PW: {secret: PW}', 'hosts: {tier: web}')), ship('b1')
    apply(service('', 'hosts: {tier: db}', name='db', port=8081)), ship('d1', name='db')
    backup()
    must_fw('hosts', 'label', AGENTS[1], '--set', 'tier=db')
    expect('NOTHING', 'd1', 'd1', port=8081), expect('b1 PW=old', 'NOTHING', 'NOTHING')
    stop(AGENTS[1])
    restore(), show('keep', '--thaw')
    if not CONTROL:
        show('hosts', 'exclude', AGENTS[1], '--reason', 'it is down')
        secret('new')
        expect('b1 PW=new', 'NOTHING', 'NOTHING')
    start(AGENTS[1])
    time.sleep(20)
    show('hosts', 'show', AGENTS[1])
    return (tell('web')[1], tell('db', 8081)[1]) != ('NOTHING', 'd1')


main(scenario)
