"""An agent of the last release has one folder as --identity and --data. After the upgrade all looks well, but its program with `run.data` never starts again.
Right: it starts on its files, or the agent objects at once. The control has two folders."""
import time

from harness.operations import (
    AGENTS, commands, findings, flag, healthy, ledger, put, reboot, released_fleet, service, ship, start, stop, upgrade_in_turn, words,
)
from harness.rig import CONTROL, apply, main, show


def scenario():
    old, host = released_fleet(), AGENTS[0]
    if not CONTROL:
        stop(host)
        commands[host][commands[host].index('--data') + 1] = flag(host, '--identity')
        start(host, binary=old)
    apply(service(run_more=', data: db, replace: stop-first')), ship('b1', handle=ledger('DATA')), put('a')
    upgrade_in_turn(), stop(host), start(host), healthy(host), time.sleep(3)
    words('after the upgrade'), print('doctor finds', findings())
    reboot(host)
    now = words('after a reboot')
    show('hosts', 'show', host)
    return now != ['a']


main(scenario)
