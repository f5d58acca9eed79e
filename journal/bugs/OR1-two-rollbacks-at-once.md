# OR1. Two rollbacks at once undid two releases

Found by a tester (a model), in "orders".

## How it showed

Two operators ran `rollback` at the same moment. Both exited with 0, and the good build was withdrawn too.

## Cause

The leader pinned a rollback only to a running rollout, or to one that had been undone. For the newest success it pinned nothing, so the second order found its target after the first had been applied.

## Fix

Every rollback that names nothing is pinned to a rollout when it arrives. The second then names one that has been rolled back already, and is refused.

## Cost

None.

## Tests

`rollout.TestTwoRollbacksOfOneBuildUndoOnlyThatBuild`.
