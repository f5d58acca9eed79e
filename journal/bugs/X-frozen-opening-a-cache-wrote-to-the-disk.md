# X-frozen. Opening the cache wrote to the disk, which may be frozen

## How it showed

A test of an agent on a disk that hangs did not end. An agent that was restarted there would not have obeyed a rollback.

## Cause

`cache.Open` removed the files of forwarded pieces that an earlier process had left, and the files of links that had ended.

## Fix

Both are removed later, in the background. Opening writes only to mend a damaged block, or to make or correct the folder.

## Cost

Those files stay on the disk a little longer after a restart.

## Tests

`cache.TestOpenWritesNothing` and `cache.TestOnlyAHostUsesWhatItFindsOnADiskThatCannotSync`.

## Attacked

The first fix left the removal of an ended link in `Open`. The first test above found that.
