# X11. After an `overrule` that loses a store's excuse, a later decision can be lost

Fixed, by undoing the fix of X2. It was what [X-overrule](X-overrule-took-an-excused-store-back.md) left of a cost of [X2](X2-a-silent-store-kept-the-others-from-vouching.md). By reading, version 0.1.0 waited in the same history.

## How it showed

In virtual time. Controller C and store 1 were down, and A and B excused store 1. Then A and store 0 went down, B lost its disk, and C and store 1 returned. An operator overruled the wait, and
so the fleet went on from C's log. Store 1 confirmed a decision. Then C and store 1 went down, B lost its disk again, and A and store 0 returned. They went on without the decision.

## Cause

C's log lacks the entry that excused store 1, so the new leader relies on that store. The mark in store 0 still says that nobody need ask it.

## Fix

No store is excused any more. Nothing less would do, since each of the two places where it could be stopped looks exactly like one where the fleet must go on.

- At the end, A, B and store 0 are just as they would be had there been no order. To wait then would undo X2.
- At the order, B, C and store 1 are just as they would be after a power cut that destroyed A, store 0 and B's disk, with no store excused. The leader could trust no store after any `overrule` that a store was silent for.
  But then the only way on is to overrule the leader too, and what it confirms after that is lost in the same history.

## Cost

X2 is open again.

## Tests

`consensus.TestAStoreThatHadLongBeenSilentIsAskedForWhatItConfirmedAfterAnOverrule`.

## Attacked

The undoing was compared with the code from before the fix of X2, by reading. `model/guard.pml` and `boot.go` are the same again, and nothing of the excuses is left in the package or in `guard.proto`.
The six other commits that changed the package in between (for F9, C10, X-lapse, X-slowvote and a restore that is cut short) have lost nothing to it. The test above passes, and `knownbugs/run X2` shows X2 again. No new history was tried.
