# TR36. Canaries get a commit after its revert

Found by a tester (a model), in "trains".

## How it showed

X and its revert were pushed together. Once the tip was live, idle canaries served X.

## Cause

Any untried tree among the last to ship could get a spare run.

## Fix

None does that has a commit which a later one reverts.

## Cost

None.

## Test

`TestARevertedCommitGetsNoSpareRun` in internal/control/state.
