# ME11. A slow `ship` missed the rollback of a running rollout

Fixed, and never released: uploading before the order had brought it. Found by a tester (a model), in "mends".

## How it showed

A rollback during an upload ended a sound running rollout, and the unwanted build then went out.

## Cause

The check for later orders saw only withdrawals.

## Fix

It also sees a rollout that an operator has stopped meanwhile.

## Cost

None.

## Tests

`cli.TestOnlyAShipThatWasUnderWayIsTheEarlierOne`. The tester's script no longer shows it.
