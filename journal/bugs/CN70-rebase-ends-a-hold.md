# CN70. A rebase ends a hold

Found by a tester (a model), in "connectors".

## How it showed

A held commit got a new id in a rebase, and went to every host.

## Cause

That of [TR1](TR1-a-force-push-forgets-a-hold.md).

## Fix

The same.

## Cost

None beyond that.

## Test

`TestAHoldFollowsItsChangeThroughForcePushes` in internal/control/state.
