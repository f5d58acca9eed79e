# CO81. `thaw` ends a verdict's freeze unseen

Found by a tester (a model), in "core-3".

## How it showed

The fault went through the first stage and into the second again.

## Cause

Only operators' bars needed a mend.

## Fix

A later stage's verdict needs one too.

## Cost

A thaw after such a verdict needs `--ship-again` if nothing has been merged, held or reverted.

## Test

Its script, and `TestALaterStagesVerdictNeedsAMend` in internal/control/rollout.
