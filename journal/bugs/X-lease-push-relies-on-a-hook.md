# X-lease. Without git's hooks, a revert overwrote a newer push

## How it showed

With `core.hooksPath` in the builder's git settings, a revert put back a commit that somebody had just force-pushed away. The push of a proposal was then a plain
force push.

## Cause

A `pre-push` hook checked that the branch was still where the builder had seen it.

## Fix

Git makes that check itself, with `--force-with-lease=REF:TIP`. On a service's branch the revert is a child of that tip, so the server sees an ordinary push.

## Cost

None.

## Tests

`builder.TestARevertNeverOverridesANewerPush`.

## Attacked

Somebody else read the fix and ran its test, and found no fault. No real forge was tried.
It held when, just before the push, the branch was deleted, moved on or moved back, and with a server that refuses force pushes.
