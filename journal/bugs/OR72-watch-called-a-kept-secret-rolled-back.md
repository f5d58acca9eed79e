# OR72. `watch --revision` said "Rolled back" of a secret that hosts kept

Found by a tester (a model), in "order-fixes".

## How it showed

A baking rollout was rolled back, and all hosts kept its secret. The watch of that secret exited with 3.

## Cause

Since the fix of SE1 a secret can outlive its rollout, and the watch went by the ending.

## Fix

The rollout records the revisions that hosts keep, and the watch of one of those exits with 0.

## Cost

A rollout has one more field.

## Tests

`state.TestHostsKeepTheSecretOfARolloutThatAnOperatorEnds`.
