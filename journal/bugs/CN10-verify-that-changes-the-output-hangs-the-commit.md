# CN10. A `verify` that changes the output hangs the commit

Found by a tester (a model), in "connectors".

## How it showed

The commit was built again and again, as the builder's fault.

## Cause

Only the upload noticed.

## Fix

The builder looks at each file after `verify`, and fails the commit with the name of one that has changed.

## Cost

One `stat` for each file. Only files that were written are read again.

## Test

`TestHostsGetWhatWasBuiltAndVerified` in internal/builder.
