# CN113. `PIPESTATUS` is overwritten inside a function

Found by a tester (a model), in "connectors-3".

## How it showed

A function that looked at it saw a pass.

## Cause

A check ran in between.

## Fix

None is put before a statement that reads it.

## Cost

None.

## Test

`TestTheChecksNeitherHideAFailureNorMakeOne` in internal/support/script.
