# TR38. A release that lacks a revert passes the gate

Found by a tester (a model), in "trains".

## How it showed

X's revert was held, and a later release took X through the gate.

## Cause

The gate went by the revert's position.

## Fix

It asks whether the release was built with the revert.

## Cost

None.

## Test

`TestAGateKnowsOfASecondRevertAndOfOneThatIsLeftOut` in internal/control/rollout.
