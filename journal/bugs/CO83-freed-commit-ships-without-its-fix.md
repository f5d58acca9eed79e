# CO83. A freed commit ships without the fix that was pushed first

Found by a tester (a model), in "core-3".

## How it showed

Every host got the fault again.

## Cause

It returned at the head that the controllers knew.

## Fix

If it was in a release that was rolled back, the train waits for the branch to be read, as after a thaw.

## Cost

One poll.

## Test

`TestFreeingARolledBackCommitWaitsForTheBranchToBeRead` in internal/control/state.
