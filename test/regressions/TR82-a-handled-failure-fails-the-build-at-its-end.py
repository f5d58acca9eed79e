"""A sound commit fails although its script has waited for every job, or has said `|| true` as the manual asks."""
from harness.builds import served_after
from harness.rig import CASE, CONTROL, main

LINES = {  # the trigger, and the control
    '': ('( sleep 0.2 & sleep 0.4 & wait -n; wait -n )', '( sleep 0.2 & sleep 0.4 & wait )'),
    'late': ('read -r first < <(echo 1; sleep 0.2; false) || true\nsleep 1', 'read -r first < <(false) || true\nsleep 1'),
}
main(lambda: not served_after(LINES[CASE][CONTROL]))
