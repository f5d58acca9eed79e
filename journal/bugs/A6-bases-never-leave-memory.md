# A6. Stores and `--build-memory` hosts never freed a build that had been a base

## How it showed

With each build shipped against the one before, the heap grew by 400 to 480 bytes for each chunk, or about 4 MB for each rollout of 10 GB.

## Cause

A build keeps the link in which its deltas came, to forward them, and the link points to its base. So the newest build reached every earlier one.

## Fix

A build that is removed lets go of that link.

## Cost

None.

## Tests

`cache.TestRemovedBuildsLeaveMemory`.

## Attacked

Somebody else ran the reproduction again, and read the fix against the report. Nothing broke.
Then 100 builds of 20 MB were shipped on real processes, some against an older base, and some to a second service too. A store's heap grew only with the builds that it kept, by about 1.3 MB for each.
