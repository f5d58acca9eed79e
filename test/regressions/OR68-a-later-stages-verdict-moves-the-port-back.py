"""A build has succeeded in the first stage on a new port, and fails in the next. The verdict takes the first stage back to the former port too.
Right: the first stage keeps its port, as it keeps its data. In the control the build does not fail."""
import time

from harness.operations import TWO_STAGES, expect, fleet, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, must_fw


def scenario():
    fleet()
    apply(service('A: a')), ship('b1'), apply(service('A: a', TWO_STAGES, port=8081), '--hold')
    ship('b2', '--detach', before='' if CONTROL else 'if os.environ["FLEETWAVE_REGION"] != "us-east": sys.exit(1)')
    expect('b2 A=a', 'NOTHING', 'NOTHING', port=8081)
    must_fw('approve', 'web'), settle(), time.sleep(10)
    tell('former port')
    return tell('new port', 8081)[0] == 'NOTHING'


main(scenario)
