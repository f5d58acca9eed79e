# TR66. A squash with a held commit takes a live change off the hosts

Found by a tester (a model), in "train-fixes".

## How it showed

The squash inherited the hold, and the next commit shipped without it. The fix of TR1 brought this.

## Cause

Nothing said that the squash had a live change too.

## Fix

If a rewrite drops a live commit that cannot be recognised again, nothing overtakes an heir. A lone new commit then gets the floor too.

## Cost

The train waits until it is freed, reverted or mended.

## Test

`TestNothingOvertakesASquashOfALiveCommit` in internal/control/state.
