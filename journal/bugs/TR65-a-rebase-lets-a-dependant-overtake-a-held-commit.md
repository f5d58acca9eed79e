# TR65. A rebase lets a dependant overtake a held commit

Found by a tester (a model), in "train-fixes".

## How it showed

Its `Depends-On` named the old id.

## Cause

Needs went by id alone.

## Fix

A need of a dropped commit is also one of each later commit with its title or its hold.

## Cost

One pass over the commits for each trailer.

## Test

`TestANeedFollowsARebase` in internal/control/state.
