# OR63. A second approval opened the next gate

Found by a tester (a model), in "order-fixes".

## How it showed

Two people approved a release for one stage, seconds apart. The later order let it into the stage after.

## Cause

The fix of OR7 looked at one gate.

## Fix

For two minutes after an approved release has entered a stage, its next approval must name the stage or the rollout.

## Cost

None.

## Tests

`state.TestASecondApprovalDoesNotOpenTheNextGate`.
