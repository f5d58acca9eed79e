# X-room. An abandoned upload, or a stolen host, could use up a store's disk

## How it showed

A build was offered and never finished, and an hour later the store still refused another for lack of room. And any build that a peer named as its base was assembled, however full the disk.

## Cause

Room was kept for as long as a build was listed. A base must be assembled to be indexed, and a peer may name any.

## Fix

A store keeps room for a build only while a chunk has come within the last minute. For a peer's sake alone it assembles a build only if eight more of that size still fit.

## Cost

On a store that is nearly full, hosts with an unusual base get whole chunks, and an upload that resumes may find its room taken. By reasoning.

## Tests

`cache.TestABuildThatHasStoppedArrivingGivesUpItsRoom` and `cache.TestPeersCannotFillAStoreByNamingBases`.

## Attacked

Somebody else read the fix and ran nothing new. No fault was found.
