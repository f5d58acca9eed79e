"""A host is retired before the backup, and enrols again under its name after it. The restore revokes its new key for good. It serves on, listed nowhere,
and no rollback reaches it. Right: it comes back on record. CASE=leave has it leave by itself. The control only revokes its first key."""
import time

from harness.operations import AGENTS, backup, enrol, expect, findings, flag, fleet, restore, served, service, ship, start, stop, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, show, until


def scenario():
    fleet()
    host = AGENTS[0]
    apply(service()), ship('b1')
    stop(host), must_fw('drain', '--data', flag(host, '--data'))
    if CASE == 'leave' and not CONTROL:
        must_fw('hosts', 'allow-leave', host), must_fw('leave', '--identity', flag(host, '--identity'))
    else:
        must_fw('hosts', 'revoke' if CONTROL else 'retire', host, '--reason', 'sent for repair')
    backup()
    enrol(host, '--any-host'), start(host)
    expect('b1'), ship('b2'), expect('b2')
    restore(), must_fw('keep', '--thaw'), time.sleep(5)
    must_fw('rollback', 'web', '--reason', 'bad')
    until(lambda: served() == ['b1'] * 3, 30)
    show('hosts'), print('doctor finds', findings())
    return 'b2' in tell('after the rollback')


main(scenario)
