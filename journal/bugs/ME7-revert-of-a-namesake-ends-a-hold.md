# ME7. Another commit's revert ends an inherited hold

Found by a tester (a model), in "mends".

## How it showed

A held commit was folded into one that a later commit reverted, and shipped.

## Cause

The fold was taken for the reverted commit, by its title.

## Fix

A commit with another's hold is not.

## Cost

None.

## Test

`TestTheRevertOfAnotherCommitEndsNoInheritedHold` in internal/control/state.
