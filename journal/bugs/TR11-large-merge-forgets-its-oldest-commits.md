# TR11. A large merge forgets its oldest commits

Found by a tester (a model), in "trains".

## How it showed

A need, a revert and `where` all missed the oldest of 260 merged commits.

## Cause

Only 250 ids were kept.

## Fix

5,000 are, which is what one entry of the log has room for. After a larger merge, an unknown id that a commit needs or reverts is taken for part of it. `where` does not find the others.

## Cost

Up to 330 kB of state for such a merge.

## Test

`TestANeedInsideALargeMergeHolds` in internal/control/state.
