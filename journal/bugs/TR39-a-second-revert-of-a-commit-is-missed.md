# TR39. A second revert of a commit is missed

Found by a tester (a model), in "trains".

## How it showed

X was reverted, brought back and reverted again. The release in between passed the gate.

## Cause

The gate read only a commit's first revert.

## Fix

It reads every revert, against the commit that last brought the change.

## Cost

None.

## Test

`TestAGateKnowsOfASecondRevertAndOfOneThatIsLeftOut` in internal/control/rollout.
