"""A host's machine is replaced under its name after the backup. After the restore it is listed, counted and healthy, and `hosts revoke` says that its key is revoked.
It is not: the host fetches the next build, and runs it. Right: the key is shut out, or the order refused. The control takes the backup after the replacement.
CASE=ship revokes nothing: the next rollout cannot succeed, while `hosts` and `doctor` find nothing wrong."""
import contextlib, subprocess, time

from harness.operations import AGENTS, backup, build, enrol, findings, fleet, healthy, idle, restore, service, ship, start, stop, tell
from harness.rig import CASE, CONTROL, apply, fw, main, must_fw, show


def scenario():
    fleet()
    host = AGENTS[0]
    apply(service()), ship('b1'), backup()
    stop(host), enrol(host, '--any-host'), start(host), healthy(host)
    if CONTROL:
        backup()
    restore(), must_fw('keep', '--thaw')
    print('doctor finds', findings())
    code = 0 if CASE == 'ship' else show('hosts', 'revoke', host, '--reason', 'the key was stolen')[0]
    time.sleep(8), build('b2')
    with contextlib.suppress(subprocess.TimeoutExpired):
        print(fw('ship', 'b2', '-s', 'web', timeout=20)[1])
    show('hosts'), show('status', 'web', lines=20)
    if CASE == 'ship':
        return not idle()
    return code == 0 and tell('hosts serve')[0] == 'b2'


main(scenario)
