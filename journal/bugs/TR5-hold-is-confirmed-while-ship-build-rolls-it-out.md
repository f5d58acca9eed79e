# TR5. `hold` is confirmed while `ship --build` rolls the commit out

Found by a tester (a model), in "trains".

## How it showed

The hold was confirmed, and the rollout took the commit to every host.

## Cause

Only a rollout with a commit's number counted as shipping anything.

## Fix

Every rollout in the first stage counts, by its release's contents. The hold is refused.

## Cost

None.

## Test

`TestACommitWhoseBuildIsRollingOutCannotBeHeld` in internal/control/state.
