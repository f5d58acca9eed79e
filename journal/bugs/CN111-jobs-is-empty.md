# CN111. `$(jobs -p)` is empty

Found by a tester (a model), in "connectors-3".

## How it showed

A loop waited for no job, and half a file shipped.

## Cause

The check put `jobs` in a further subshell.

## Fix

`jobs` gets no check.

## Cost

None.

## Test

`TestTheChecksNeitherHideAFailureNorMakeOne` in internal/support/script.
