"""SetLimits with a null one level down, as `jq` makes of a missing value, is carried out, and removes every cap.
Right: it is refused, as the control's null at the top is."""
from harness.connectors import call
from harness.rig import CONTROL, main, must_fw, show, start_fleet


def scenario():
    start_fleet()
    must_fw('limits', 'set', '--host', '100', '--wan', '500')
    before = show('limits')[1]
    print(*call('Control/SetLimits', {'key': 'caps-1', 'limits': None if CONTROL else {'wanMbit': None}}))
    return show('limits')[1] != before


main(scenario)
