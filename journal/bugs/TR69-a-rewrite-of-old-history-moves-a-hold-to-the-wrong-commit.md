# TR69. A rewrite of old history moves a hold to the wrong commit

Found by a tester (a model), in "train-fixes".

## How it showed

The next commit shipped with the held change, and without the tip's. The fixes of TR1 and TR17 brought the second half.

## Cause

Only the tip was reported, and leaving that out did not remove the held change.

## Fix

Nothing overtakes an heir that has no known commit before it.

## Cost

The train waits until it is freed.

## Test

`TestNothingOvertakesAHoldInUnknownHistory` in internal/control/state.
