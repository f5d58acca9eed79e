"""After the backup, a host is enrolled again with other labels, and so leaves web for db. After the restore it is listed as present and running nothing, while db runs on there.
A rollback of db never reaches it. Right: it keeps the labels of its certificate, and goes back. The control takes the backup afterwards."""
import time

from harness.operations import AGENTS, backup, commands, enrol, findings, fleet, restore, served, service, ship, start, stop, tell
from harness.rig import CONTROL, apply, main, must_fw, need, show, until


def scenario():
    fleet()
    host = AGENTS[0]
    for name, tier in zip(AGENTS, ('web', 'web', 'db'), strict=False):
        must_fw('hosts', 'label', name, '--set', f'tier={tier}')
    apply(service(more='hosts: {tier: web}')), ship('b1')
    apply(service(name='db', port=8081, more='hosts: {tier: db}')), ship('d1', name='db'), backup()
    stop(host)
    must_fw('hosts', 'label', host, '--set', 'tier=db')
    commands[host] += ['--label', 'tier=db']
    own = [word for i, arg in enumerate(commands[host]) if arg == '--label' for word in commands[host][i:i + 2]]
    enrol(host, '--label', 'region=us-east', *own), start(host)
    need(until(lambda: [served()[0], served(8081)[0]] == ['NOTHING', 'd1'], 60), 'the host did not change its service')
    ship('d2', name='db')
    if CONTROL:
        backup()
    restore(), must_fw('keep', '--thaw'), show('rollback', 'db', '--reason', 'bad'), time.sleep(30)
    show('hosts'), show('status', 'db'), print('doctor finds', findings())
    return 'd2' in tell('db', 8081)


main(scenario)
