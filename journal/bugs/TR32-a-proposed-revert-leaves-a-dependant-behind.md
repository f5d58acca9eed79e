# TR32. A proposed revert leaves a dependant behind

Found by a tester (a model), in "trains".

## How it showed

Without `source.hold`, the revert of A left B, which needed it.

## Cause

Dependants were found by their holds, which exist only if the culprit is left out.

## Fix

They are also found by their trailers, with the function that the judge uses.

## Cost

None.

## Test

`TestARevertTakesDependantsWhereNoCommitIsLeftOut` in internal/control/state.
