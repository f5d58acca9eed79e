"""After the backup, a host is labelled out of web's first stage and into the service db, and renews its certificate. Its agent is off during the restore and `keep`,
and returns while a rollout of web waits for it. It gets the backup's labels for good, and stops db. Right: it keeps its labels. The control has no rollout."""
import time

from harness.operations import AGENTS, backup, expect, findings, fleet, restore, service, ship, start, stop, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    host = AGENTS[0]
    for name in AGENTS[:2]:
        must_fw('hosts', 'label', name, '--set', 'ring=early')
    must_fw('hosts', 'label', AGENTS[2], '--set', 'tier=db')
    apply(service(more='stages: [{name: first, hosts: {ring: early}}, {name: rest}]', bake='1s')), ship('b1'), expect('b1')
    apply(service(name='db', port=8081, more='hosts: {tier: db}')), ship('d1', name='db'), backup()
    must_fw('hosts', 'label', host, '--remove', 'ring', '--set', 'tier=db'), expect('d1', 'NOTHING', 'd1', port=8081), time.sleep(3)
    stop(host), restore(), must_fw('keep', '--thaw')
    if not CONTROL:
        ship('b2', '--detach'), time.sleep(3)
    start(host), time.sleep(30), show('hosts', 'show', host), print('doctor finds', findings())
    return tell('db', 8081)[0] != 'd1'


main(scenario)
