# CN112. Under another `IFS`, `kill -0` makes a failing job pass

Found by a tester (a model), in "connectors-3".

## How it showed

A failing job shipped.

## Cause

The arguments were joined by the script's `IFS`.

## Fix

`kill` sets its own.

## Cost

None.

## Test

`TestTheChecksNeitherHideAFailureNorMakeOne` in internal/support/script.
