# SA8. The fix of a barred commit never shipped if its first build failed

Fixed. Found by `fleetwave-lab explore` (seed 2000924). That was in the work at 0a591e6a, from which the fix and its test come.

## How it showed

A commit's build was barred, and its fix failed to build once, by accident. The fix was never built again, and the train went on waiting for one.

## Cause

A round needs a control, and no host may run the barred parent.

## Fix

A round of builds alone may use such a parent.

## Cost

No format or protocol changes.

## Tests

`rollout.TestAFixWhoseFirstBuildFailsShipsAlthoughItsParentIsBarred`.
