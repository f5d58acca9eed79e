# OR73. A thaw amid other orders crashed the leader

Fixed, and never released: the fix of M8 had brought it. Found by the scenario `snapshots` of check/fleet, in its first run in CI.

## How it showed

All three controllers ended in turn with "concurrent map read and map write".

## Cause

The check that a fault has been mended read the state under the controller's lock, and not the machine's. The race detector had not seen it, since no test thawed while other orders ran.

## Fix

It takes the machine's lock. I read the other calls that have come to read the state since 0.3.0, and they do.

## Cost

None.

## Tests

`controller.TestThawsAmidOtherOrdersEndNoController`, and that scenario.
