# TR42. `ship --commit` calls a sound release a culprit

Found by a tester (a model), in "trains".

## How it showed

A commit that had shipped around a held one could not be shipped again.

## Cause

The check asked whether the train might take it, which is false of all that have shipped.

## Fix

It applies only to commits that have not.

## Cost

None.

## Test

`TestACommitThatShippedAroundAHeldOneCanShipAgain` in internal/control/state.
