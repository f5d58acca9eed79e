# TR40. Part of a held merge is reverted, and lost when it is landed again

Found by a tester (a model), in "trains".

## How it showed

The new commit was called live, and hosts lacked its change.

## Cause

The whole merge was undone in every later tree, with the part that had been reverted already.

## Fix

A builder undoes only what is left of the merge. The merge stays held, since it may have other commits.

## Cost

One more git command for each commit that is left out, and two for a merge.

## Test

`TestPartOfAHeldMergeCanBeRevertedAndLandedAgain` in internal/builder.
