# K8. A lagging replica takes the fleet back (also M4)

Found by a tester (a model), in "trains".

## How it showed

The builder read a replica that was 45 s behind, and every host lost a live fix.

## Cause

An earlier tip was believed after 30 s, unless it undid a revert.

## Fix

It never drops a commit that is stable in any stage, or rolling out. A new commit on top, a rollback or another `source.branch` settles it, and `status` says so. The special case for reverts has gone. See [stale-tips.md](../stale-tips.md).

## Cost

After a real force push back, hosts keep the commit until somebody acts.

## Test

`TestAnEarlierTipNeverDropsALiveCommit` in internal/builder.
