# X-head. One failed read at start-up destroyed a build that was kept as deltas

## How it showed

One read of a link's head failed as the cache was opened. The build had no chunks.

## Cause

The head was taken to be empty, and the cache then repaired the file to match.

## Fix

The head and the build's record are each tried three times. A head that still cannot be read is not overwritten, so the next start can use it.

## Cost

None.

## Tests

`cache.TestALinkOutlivesFailedReadsOfItsHead`.

## Attacked

Somebody else read the fix and ran nothing new. No fault was found.
