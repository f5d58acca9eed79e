# H8. On a full disk, one new service stopped the removal of all old builds

## How it showed

A host's disk was full. A second service was shipped, and the first was deleted to make room. Its build stayed, and the second never started.

## Cause

A host removes nothing until every service knows which builds it needs. A service did not know until its goal was saved, which needs room.

## Fix

A service whose goal is not saved keeps what the new goal needs, and the good builds of the saved one, which a reboot could call for. A build that
has been withdrawn since is not kept for that. A rollback whose goal has outgrown its file is obeyed without saving it: see
[H2](H2-F3-disk-that-takes-no-writes.md).

## Cost

By reasoning: if the power fails during a save, the host may have removed a build that the older goal prefetches, and fetches that again.

## Tests

`reconcile/testdata/unsaved-builds.txt`.

## Attacked

The reproduction was run again, and the code was read against restarts and reboots. Nothing broke.
On a real disk that had neither blocks nor inodes left, two new services came, a third was rolled back, and the large one was deleted while the agent was stopped. All three then served.
