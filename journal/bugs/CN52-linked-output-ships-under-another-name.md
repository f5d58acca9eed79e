# CN52. An output that is a link to a file ships under another name

Found by a tester (a model), in "connectors".

## How it showed

`server -> server-1.2` shipped as `server-1.2`, and never started.

## Cause

The name was taken from the link's target.

## Fix

A hard link takes the symlink's place before the output is hashed.

## Cost

None.

## Test

`TestAnOutputThatLinksToAFileKeepsItsName` in internal/builder.
