"""The agents were upgraded, and `delete fleetwave-agent` has returned them to their packages. After a backup and a restore, `keep` applies that
service again. Right: it stays deleted. CASE=sound runs `keep` with no restore. The control names the service to keep."""
import time

from harness.operations import backup, fleet, restore, service, ship, upgrade_agents
from harness.rig import CASE, CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    apply(service()), ship('b1'), upgrade_agents()
    must_fw('delete', 'fleetwave-agent', '--reason', 'packages'), time.sleep(3)
    if CASE != 'sound':
        backup(), restore()
    show('keep', *['web'] * CONTROL, '--thaw'), show('audit', lines=6), time.sleep(2)
    return show('status', 'fleetwave-agent')[0] == 0


main(scenario)
