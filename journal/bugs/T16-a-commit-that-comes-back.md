# T16. With `publish`, hosts stayed on a commit that a force push had dropped

## How it showed

Two commits were published, and the branch was wound back by one. The train waited for CI to publish the first again, and then accepted other bytes for it.

## Cause

A commit that comes back gets a new record, and that had no results.

## Fix

The new record starts with what CI reported for the old one. If the stores no longer keep that build, there is nothing to ship, and the commit is shown as waiting for CI.

## Cost

None.

## Tests

`TestACommitThatAForcePushBringsBackKeepsWhatCIPublished`.

## Attacked

Somebody else read the fix and ran the reproduction again, and tried no variant.
