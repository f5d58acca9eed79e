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

`knownbugs/run K9` shows what remains.
