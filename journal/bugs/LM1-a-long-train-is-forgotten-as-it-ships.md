# LM1. A long train is forgotten in part as it ships

Found by a tester (a model), at the limits.

## How it showed

After a train of 2,100 commits, a rollback of a backend left its frontend on a commit that the backend had lost. A merged hotfix counted as unmerged, and `where --wait` never saw its commit live.

## Cause

The newest 2,000 shipped commits were kept, whatever the kept releases had. A rollback is worked out from those records.

## Fix

Every own commit since the oldest release that a rollback can reach is kept, and a later service also keeps the commits that its earlier ones may roll back: see [one horizon](../one-horizon.md). If the record cannot tell, as after an upgrade, a rollback that later services must follow is refused without `--alone`.

## Cost

A service with 5,000 commits a day keeps up to two days of them, in place of 2,000.

## Test

`TestALaterServiceFollowsARollbackHoweverManyCommitsHaveComeSince` and `TestARollbackBeyondTheHorizonIsRefusedIfLaterServicesWouldHaveToFollow`.
