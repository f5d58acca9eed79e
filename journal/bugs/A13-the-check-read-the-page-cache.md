# A13. The background check read the page cache, not the disk

## How it showed

Bytes that were changed on the device, beneath the file system, went unnoticed for as long as the build stayed in memory. The check itself kept it there.

## Cause

The check used ordinary reads.

## Fix

The background checks of stores and of `--build-memory` hosts read a build's files with `O_DIRECT`, where the file system has it. That also sees past the pages of a running
program, and does not disturb the cache. Records and links are small, and are dropped from the cache before they are read.

## Cost

The check's 100 MB/s on a store, and 10 MB/s on such a host, are now real reads. A store charges 128 kB for each file, so that a build of many small files does not keep its disk seeking.

## Tests

`cache.TestTheBackgroundCheckReadsTheDiskAndNotThePageCache`.

## Attacked

Somebody else ran the reproduction again, and read the fix against the report. Nothing broke. No new case was run.
