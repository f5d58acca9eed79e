# TR22. `where` never calls live a commit that `ship --build` has shipped

Found by a tester (a model), in "trains".

## How it showed

It said "built", beside "3 of 3 hosts".

## Cause

That of [TR27](TR27-the-train-goes-back-behind-a-build-shipped-by-its-id.md).

## Fix

The same.

## Cost

None.

## Test

`TestTheTrainDoesNotGoBehindABuildThatWasShippedByItsID` in internal/control/state.
