# CN71. A dropped commit sets out while the force push is in doubt

Found by a tester (a model), in "connectors-2".

## How it showed

A commit was pushed away while it was being built, and reached every host.

## Cause

Only the builder knew of its doubt.

## Fix

It reports the doubt once, into the log. The train waits until a builder sees the head again, or reports the force push.

## Cost

A lagging replica delays commits. There are three new protobuf fields, which older nodes ignore.

## Test

`TestNoCommitSetsOutWhileTheHeadIsInDoubt` in internal/control/rollout.

## Later

A rollout that had begun went on. It now waits: see [TR87](TR87-a-dropped-commit-goes-on-to-every-host.md).
