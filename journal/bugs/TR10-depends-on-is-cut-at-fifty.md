# TR10. `Depends-On` is cut at fifty

Found by a tester (a model), in "trains".

## How it showed

A merge of 52 commits, each naming the one before, shipped without the held commit that the first named.

## Cause

The controllers kept the first 50 ids.

## Fix

They leave out repeats and the commits of the merge itself, and keep 500. A commit with more is taken to need every earlier one.

## Cost

Such a commit waits for any hold, and must be freed after any revert.

## Test

`TestNoNeedIsLostAmongManyOrBehindAnIgnoredCommit` in internal/control/state.
