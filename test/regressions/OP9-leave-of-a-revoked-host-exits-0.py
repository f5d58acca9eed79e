"""`leave` on a host whose key was revoked exits with 0, and says that it is out of the fleet. It is still counted, and blocks every rollout.
Right: the command fails, or the host is retired."""
import time

from harness.operations import AGENTS, flag, fleet, service, ship, stop
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    host = AGENTS[0]
    apply(service()), ship('b1'), must_fw('hosts', 'allow-leave', host)
    if not CONTROL:
        must_fw('hosts', 'revoke', host, '--reason', 'the key has leaked')
    stop(host), must_fw('drain', '--data', flag(host, '--data'))
    code, _ = show('leave', '--identity', f'fleet/identities/{host}')
    time.sleep(8), show('status')
    return code == 0 and host in must_fw('hosts')


main(scenario)
