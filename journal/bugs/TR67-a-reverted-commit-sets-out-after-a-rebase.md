# TR67. A reverted commit sets out after a rebase

Found by a tester (a model), in "train-fixes".

## How it showed

Its revert named the old id.

## Cause

Only held commits were followed through a rebase.

## Fix

A revert of a dropped commit counts for the one later commit with its author and subject.

## Cost

None.

## Test

`TestARevertFollowsARebase` in internal/control/state.
