# TN11. Fetches that break off fill every builder's disk

Found by a tester (a model), under faults.

## How it showed

After 25 s of broken connections, or one push that was too large, all builders' disks were full, and stayed so after a restart.

## Cause

Each failed fetch left its half of a pack in the mirror, and the builder tried again at every poll.

## Fix

The builder removes git's temporary files after every failed fetch, and when it starts. If the disk was full, it also prunes what no ref has, and pauses for 2 to 20 s. If the disk is still full and the mirror takes most of it, the mirror is deleted.

## Cost

After a full disk, new commits are seen up to 20 s later. A build that fails while objects are pruned is repeated.

## Test

`TestAFetchThatFillsTheDiskLeavesItFree`.
