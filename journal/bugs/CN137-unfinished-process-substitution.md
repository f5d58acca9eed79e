# CN137. A file that `>(...)` is still writing ships

Found by a tester (a model), in "connectors-3".

## How it showed

Hosts got part of a compressed file.

## Cause

Bash does not wait for it.

## Fix

`apply` refuses `>(...)` unless a `wait` follows, or it belongs to `exec`.

## Cost

Such scripts need a line more. Dash never ran them.

## Test

`TestTheChecksNeitherHideAFailureNorMakeOne` in internal/support/script.
