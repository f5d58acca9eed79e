# K14. `in_order` misses the commits that were seen before it

Found by a tester (a model), in "trains".

## How it showed

Code overtook a held migration.

## Cause

Builders look at those paths only when they first report a commit.

## Fix

When `in_order` changes, every queued commit counts as under it. A need that neither git, a trailer nor `in_order` shows (M5) has no fix: the same two commits are independent in one program, and not in another.

## Cost

Until those commits have shipped, none is left out or reverted, even if it touches no such file.

## Test

`TestInOrderCoversTheCommitsThatAreWaiting` in internal/control/state.
