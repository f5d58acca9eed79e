# K29. A commit with a twin of an LFS pointer is built for ever

Found by a tester (a model), in "connectors".

## How it showed

It was neither built nor failed.

## Cause

The doubt counted as the builder's own trouble, although no further try could settle it.

## Fix

The build fails, with the remedy.

## Cost

The commit may be sound, and is held or reverted like any that does not build.

## Test

The rows with `may be a pointer` in internal/builder.
