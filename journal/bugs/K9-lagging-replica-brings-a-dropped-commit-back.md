# K9. A lagging replica brings a dropped commit back

Found by a tester (a model), in "trains".

## How it showed

After a force push back, a replica with the old tip answered for 3 s, and the dropped commit shipped again.

## Cause

Any tip that contained the head was believed at once.

## Fix

By K8's fix, a live commit is dropped only with a new one on top, which the old tip lacks, or after a rollback, which bars it. Any other dropped tip must last for 30 s, with no builder seeing the head. A replica that shows it for so long cannot be told from somebody who pushes it again, or from a replica that has caught up after a commit was dropped by mistake. So that form remains.

## Cost

Pushing a dropped tip again takes 30 s.

## Test

`TestADroppedTipReturnsOnlyOnceItHasLasted` in internal/builder.

## Later

The 30 s were a guess, and the wrong side of it ships code that somebody has removed. So a dropped tip is now never believed, like one that lacks a live commit: `status` asks for a new commit on top.
The first try also held back a commit that a change of `branch` or `repository` had dropped, and that the new branch then came to have. Such commits are now marked, and builders are not told of them.

The cost: to push a dropped tip again takes an empty commit. So does a commit that was dropped by mistake, because every builder's replica lacked it for 30 s before it was live. On a quiet branch it waits for that.

The tests are `TestADroppedTipReturnsOnlyUnderANewCommit`, which replaces the one above, `TestAReplicaThatIsFarBehindUndoesNoRewrite` and `TestAChangeOfSourceIsNoForcePush`.

What is left is a replica that shows, on top of the dropped commit, one that the same force push removed and that no builder had seen. That is just how a commit is restored on purpose: `knownbugs/run K9`.
