# TR26. A dropped revert invents a need

Found by a tester (a model), in "trains".

## How it showed

A sound commit was said to need a held one, and waited.

## Cause

Commits that had been reverted together were taken to conflict.

## Fix

That guess is deleted. If they do conflict, git says so when the commit returns.

## Cost

One more attempt at a build in that case.

## Test

`TestADroppedRevertInventsNoNeed` in internal/control/state.
