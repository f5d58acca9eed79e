# TR24. Hosts fall back to a reverted commit of a merge

Found by a tester (a model), in "trains".

## How it showed

X came in a merge, and its revert shipped. When the revert's build began to crash, hosts went back to X.

## Cause

The rule for fallbacks did not look into merges.

## Fix

It does now.

## Cost

One pass over the commits for each revert, at each success.

## Test

`TestNoFallbackHasARevertedCommitOfAMerge` in internal/control/state.
