# OR4. `rollback --rollout` of an older rollout barred the newer fix

Found by a tester (a model), in "orders".

## How it showed

The fix was baking. A rollback that named the rollout before it ended and barred the fix, and did not say so.

## Cause

A named rollout was refused only once the last stage had succeeded with other code.

## Fix

It is refused once its own stage has run another build, or is getting one. The refusal gives the `--to` that undoes both. The first version also refused the rollback of mere settings under a running build, but that only overtakes the build and bars nothing, so it stays.

## Cost

On a busy train the last success must usually be undone with `--to`.

## Tests

`state.TestARollbackOfANamedRolloutSparesANewerBuildOfItsStage`.
