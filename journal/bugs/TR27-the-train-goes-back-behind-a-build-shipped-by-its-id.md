# TR27. The train goes back behind a build that was shipped by its id

Found by a tester (a model), in "trains".

## How it showed

A fix went out by `ship --build`. When a later commit failed, the search shipped a commit from before the fix.

## Cause

Such a rollout had no commit's number, so its success marked nothing as shipped.

## Fix

A waiting commit's build ships as that commit, however it is named.

## Cost

None.

## Test

`TestTheTrainDoesNotGoBehindABuildThatWasShippedByItsID` in internal/control/state.
