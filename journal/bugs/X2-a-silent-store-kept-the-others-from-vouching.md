# X2. One silent store kept a bare majority from restarting

Open. The fix below was built, and undone because it could lose decisions. See the last section.

## How it showed

A region's outage took one controller of three and one store. Ten minutes later a second controller rebooted, and waited for that store. The fleet had no leader until the region was back, or an operator overruled the wait.

## Cause

A mark in any one store makes an entry durable. So a booting controller had to ask them all, however long one had been silent.

## The fix that was undone

After five minutes of silence the leader commits an entry which says that the store gets no marks. Every later leader inherits that. Once it is durable, the marks in the other
stores excuse the store, and a booting controller believes such a mark if it is the highest, and of the same term as the newest log.

The store gets marks again once one controller more than a majority has an entry of a later term. A first design only overwrote the excusing marks. That loses a decision if
a store's old disk brings such a mark back while a controller's disk is old too, which P10 covers today.

## Cost

By reasoning: one election when an excused store is back. Until a controller is to spare, that store is no witness, so a bare majority that loses all its other stores
meanwhile is without one ([F4](F4-no-rollback-without-stores.md)). No rule avoids that: if one side may restart without the store, the other may not rely on it.
It takes one more fault than the old wait, and leaves a leader that can roll back.

A mark has one more field, and a barrier entry may have data. While a store is unmarked, snapshots and backups have format 2, which version 0.1.0 refuses.

## Tests

`knownbugs/run X2` shows the bug. The fix, its tests and its model are in commit a8eb7d36. The model held in 12 million states, and refuted four flaws, the first design among them.
With `LAST_TO_EXCUSE=5`, which was run once, it held in 29 million.

## Attacked

Somebody else read the code against the model, for terms, eras, intents, retired stores and version 0.1.0, whose controllers stop once a newer one leads. Without an operator, no history was found that loses a decision or changes an ending.
Three things were found in virtual time.

- A leader held an election as soon as an excused store was back, although the spare controller was long dead. That did no good, and if the other store was down, the new term could show nothing.
  It also ended the first half of `TestAnExcusedStoreMakesNothingDurableWhileTheOthersMayVouchWithoutIt` before that had tested anything. The spare must now answer, and the test checks why the order waits.
- A leader said that it waited for a store while the excused one was up. It now says why that one does not count.
- `overrule` took an excused store back without a spare, and a decision that this store alone then confirmed could be lost, where version 0.1.0 would have waited.
  That is mended: see [X-overrule](X-overrule-took-an-excused-store-back.md).

Somebody else read the change to that test: it only adds a check.

## What is left

All of it. The model had no operator, and with an `overrule` the fix lost confirmed decisions where version 0.1.0 waits: first [X-overrule](X-overrule-took-an-excused-store-back.md), which was mended,
and then [X11](X11-an-overrule-loses-an-excuse.md), for which no mend was found. An operator can end a wait, but cannot bring a decision back, and P10 ranks the two that way. So no store is excused any more.
To retire a store that is gone for good has the same effect, and is safe.

## The two histories

A has stayed up, B has rebooted, store 0 answers, and C and store 1 are silent.

1. C and store 1 have been down all along.
2. While B seemed to be rebooting, it was cut off from A and store 0. With C and store 1 it confirmed a decision, and then its disk went back.

A, B and store 0 see the same in both. So either they wait in the first, or the decision is not confirmed in the second, which is F4. To ask only a majority of the stores, and to mark a majority, is the same trade.
A note that B leaves with A as it shuts down would not help: a snapshot of a stopped machine is just the disk that the note describes.

## The wait has become wider

It now also holds when every controller is back after most have rebooted. One dead store that has not been retired then leaves the fleet without a leader after a power cut, until an `overrule`, and that is followed by `keep`.
That is the price of [M44](M44-lost-disks-lost-decisions-in-silence.md), CR9, CR10, CR12 and CR14. Nothing changes while all stores answer, or when only processes restart.
