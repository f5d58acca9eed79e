"""The first stage has moved to `db2`. One of its hosts is taken out of the service by a label, and put back in the later stage. It serves from `db` again, without its confirmed writes.
Right: that is refused, as it is in one step. The control puts it back in the first stage. With CASE=retire it is retired, and enrols again with the other label."""
import time

from harness.operations import AGENTS, ON_DB, ON_DB2, commands, enrol, expect, fleet, lacks, ledger, put, service, settle, ship, shut_down, start, words
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show


def file(folder):
    return service(run_more=folder, more='hosts: {pool: [early, late]}\nstages: [{name: first, hosts: {pool: early}}, {name: rest, approval: true}]')


def scenario():
    fleet()
    host = AGENTS[0]
    for name, pool in zip(AGENTS, ('early', 'early', 'late'), strict=True):
        must_fw('hosts', 'label', name, '--set', 'pool=' + pool)
    apply(file(ON_DB)), ship('b1', handle=ledger('DATA')), must_fw('approve', 'web'), expect('b1'), put('one')
    apply(file(ON_DB2)), settle(), put('two'), words('after the move')
    need(show('hosts', 'label', host, '--set', 'pool=late')[0] != 0, 'one step is not refused')
    label = 'pool=early' if CONTROL else 'pool=late'
    if CASE == 'retire':
        shut_down(host), must_fw('hosts', 'retire', host, '--reason', 'repair')
        commands[host] += ['--label', label]
        enrol(host, '--any-host'), start(host)
    else:
        must_fw('hosts', 'label', host, '--set', 'pool=repair'), time.sleep(8)
        if show('hosts', 'label', host, '--set', label)[0] != 0:
            return False
    time.sleep(5)
    return lacks('two', 'back in the service')


main(scenario)
