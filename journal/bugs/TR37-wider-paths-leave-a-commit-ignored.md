# TR37. Wider `paths` leave a commit ignored

Found by a tester (a model), in "trains".

## How it showed

An ignored fix before a held commit never shipped, although `paths` was corrected.

## Cause

Only the ignored commits at the very end were queued again.

## Fix

All since the last live commit are.

## Cost

Some may be built in vain.

## Test

`TestWiderPathsReachACommitBeforeAHeldOne` in internal/control/state.
