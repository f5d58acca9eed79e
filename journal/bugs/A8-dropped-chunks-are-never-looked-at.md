# A8. A store never looked again at a chunk that it had dropped

## How it showed

With the other store's disk being replaced, one byte of a base was damaged and soon repaired. A published build that rested on it stayed in no store until
the store was restarted. One failed read did the same.

## Cause

A dropped chunk could only come back from another machine.

## Fix

While a build is not whole and nothing arrives, the store tries its missing chunks on its own disk, bases first, and writes again those that match.
It reads only what it once held or has a delta for, so a build that is merely unfinished costs nothing. A link that lacks chunks is no longer assembled to free
its base, which would have thrown its deltas away.

## Cost

A twentieth of the time at most, for a build that stays damaged. Such a build may keep its base on the disk for as long as it is itself kept.

## Tests

`store.TestTheOnlyCopyOfALinkComesBackWhenItsBaseIsRepaired` and `store.TestTheOnlyCopyComesBackAfterFailedReads`.

## Attacked

Hosts did not look again, so reads that failed for a moment after a reboot left a cut-off host without its builds, and `Salvage` could not mend a long chain at all. Now an agent salvages what it
finds incomplete at its start, and a long chain is replayed (`cache.TestAHostSalvagesWhatFailedToBeReadAfterAReboot`, which does not cover the agent's call). A stalled build on a host costs a twentieth of the time at most.
