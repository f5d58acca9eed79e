# OR3. A waiting rollback hit the fix

Found by a tester (a model), in "orders".

## How it showed

`rollback`, `ship` and another `rollback` came within a second. The last barred the fix.

## Cause

As in OR1: the order was not pinned, and took whatever ran when its turn came.

## Fix

That of OR1. An order that arrived when there was nothing to undo is refused too.

## Cost

None.

## Tests

`rollout.TestTwoRollbacksOfOneBuildUndoOnlyThatBuild`.
