# T25. After a force push, a culprit was "live on" hosts that never ran it

## How it showed

When a revert was force-pushed away, `where` counted the hosts that ran the revert as running the culprit.

## Cause

The force push cleared the note that the commit was reverted, though the running release still had the revert.

## Fix

`Contents.Has` also looks for a revert among the dropped commits that the release was built from.

## Cost

None.

## Tests

`rollout.TestACommitIsNotOnHostsThatRunItsDroppedRevert`.

## Attacked

Somebody else read the fix, and reran its reproduction in Go or on real processes. Nothing broke. No variant was written for it.
