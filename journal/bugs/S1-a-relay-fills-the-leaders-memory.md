# S1. One stolen relay made the leader take gigabytes with one small message

## How it showed

A relay said that every fifteenth host number up to 16 million was present, and sent 400 facts about all 16 million. A message of 3.6 MB made the leader of three hosts grow by 884 MB.
The made-up hosts also slowed every status down, to one a minute.

## Cause

Only encoded bytes were counted. A range of hosts has a tiny encoding, and the leader kept the part of each that is present, which has not.

## Fix

- The present hosts are cut down to the numbers that the fleet can have given out. The cut is made again when that limit rises, so no host is lost by reporting early.
- What decoding adds is counted against the relay's 32 MiB. The most that the cut-down sets can take is limited to 48 MiB, which matters in a fleet that has given out many numbers. A relay that exceeds either loses its link.
- The gap between statuses goes by hosts that exist, and the versions that `doctor` lists are clipped.

## Cost

One pass over a relay's facts for each summary, with no operation on a set.

## Tests

`breakin.TestAStolenRelayCannotMakeUpMillionsOfHosts` and `rollout.TestARelayIsRefusedIfItsFactsWouldTakeFarMoreMemoryThanTheirEncoding`.

## Attacked

A relay that connected again after each message had dozens decoded at once, and the leader grew by 1.4 GB. A peer's new link is now read only once its last has ended (`breakin.TestAStolenRelayCannotHaveManyMessagesDecodedAtOnce`).
The largest messages that are allowed, of a million empty fields or 32 million packed numbers, sent without a pause on one link, make the leader grow by up to 500 MB.
That mend held when a stolen relay or store connected 240 times to each controller, four at once, with 250,000 empty aggregates, proofs or builds each time. The growth was 80 MB at most, and a ship succeeded afterwards.
