# CO87. A dependant passes a gate without its reverted need

Found by a tester (a model), in "core-3".

## How it showed

The later stage got it alone.

## Cause

Gates did not look at needs.

## Fix

A release that would bring a stage such a commit is obsolete. A revert of it, or an approval, ends that.

## Cost

None.

## Test

`TestADependantPassesNoGateWithoutItsRevertedNeed` in internal/control/rollout.
