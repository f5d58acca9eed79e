# TR20. `where` counts no host for a commit whose revert is held

Found by a tester (a model), in "trains".

## How it showed

X was live, its revert was held, and another commit shipped. `where X` said "0 of 3 hosts".

## Cause

`Contents.Has` went by the revert's position.

## Fix

A revert that a release leaves out does not count.

## Cost

None.

## Test

`TestAReleaseThatLeavesOutARevertHasTheCommit` in internal/control/state.
