# TR33. A merge brings a held commit back without its hold

Found by a tester (a model), in "trains".

## How it showed

A force push dropped the held X, and its author's `git pull` merged it in again. X went to every host.

## Cause

Nothing looked for orders among the commits that a merge brings in.

## Fix

The merge inherits the order: see [TR1](TR1-a-force-push-forgets-a-hold.md). The builder asks git for ancestry, so the length of the merge does not matter.

## Cost

The whole merge is held.

## Test

`TestAHoldFollowsItsChangeThroughForcePushes` in internal/control/state.
