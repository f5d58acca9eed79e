"""A host moves to another address after the backup. The restore brings the former one back, and restarting the agent with the right --advertise never
corrects it. `logs program` fails for that host. Right: the host announces its address again. The control moves it before the backup."""
import time

from harness.operations import AGENTS, backup, commands, fleet, restore, service, ship, start, stop
from harness.rig import CONTROL, apply, main, must_fw, need, show, until


def scenario():
    fleet()
    host, address = AGENTS[0], '127.74.2.1:7400'
    apply(service()), ship('b1'), backup(), stop(host)
    for name in ('--listen', '--advertise'):
        commands[host][commands[host].index(name) + 1] = address
    start(host)
    need(until(lambda: address in must_fw('hosts', 'show', host), 20), 'the host did not move')
    if CONTROL:
        backup()
    restore(), must_fw('keep', '--thaw')
    stop(host), start(host), time.sleep(8)
    show('logs', 'program', 'web', host)
    return address not in show('hosts', 'show', host)[1]


main(scenario)
