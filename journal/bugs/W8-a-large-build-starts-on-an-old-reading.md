# W8. A large build could start on a reading that was five minutes old

Fixed. It broke B12 and D6 of [the promises](../../test/check/PROMISED.md).

## How it showed

By reading, and then in the tests' model of a host. A prefetched build was damaged after its reading, with its files' times unchanged, and it started.

## Cause

A build of 1 GB or more was read ahead of its wave. Just before the start, only its files' inodes and change times were compared.

## Fix

Every build is read just before its start, as small ones always were. The early reading and the comparison that went with it are deleted. The simulator runs the hosts' own code, so it has changed with them.

## Cost

Every wave waits for the reading: 0.78 s of processor time for each gigabyte, or the disk's time if that is longer. A rollback takes no longer, since a build that a host had run was never read ahead.

One simulated run each of Corvane's commits, with builds of 10 GB on 1,280 hosts (`scripts/shrink.sh 100 commits`), gave these times from merge to healthy. The published figures for large builds are from before the fix.

| | p50 | p99 | Slowest |
|---|--:|--:|--:|
| Before | 228 s | 284 s | 287 s |
| After | 237 s | 296 s | 296 s |

## Tests

`reconcile.TestALargeBuildThatWasDamagedWhileItWaitedNeverStarts`. The script `read-ahead.txt` and the planted bug `trust-the-early-reading` went with the code that they tested.
The agent's test of it is now `TestBytesWrittenToAPrefetchedBuildNeverRun`.
