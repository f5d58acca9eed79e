# TR44. A revert by hand lets a dependant ship alone

Found by a tester (a model), in "trains".

## How it showed

B needed the held A. A person reverted A, and B shipped.

## Cause

A need counted as met once the needed commit was no longer left out.

## Fix

A waiting commit whose trailer names a reverted one stays out until it is freed or reverted, or the revert is. `where` and `status` say so. This does not see the revert of one commit of a merge.

## Cost

Without `source.hold` the train waits for that decision.

## Test

`TestTheDependantOfARevertedCommitWaitsToBeFreed` in internal/control/state.

## A further form: the need is inside a merge

The dependant shipped alone. Such a commit has no record on which to note its revert.

The judge also looks at what the reverts on the branch name.

Cost: None. Test: `TestADependantWaitsIfItsNeedIsRevertedInsideAMerge`.
