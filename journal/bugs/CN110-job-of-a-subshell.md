# CN110. A failing background test ships if a subshell started it

Found by a tester (a model), in "connectors-3".

## How it showed

`(./tests &); wait` shipped.

## Cause

No shell can wait for the job of another.

## Fix

`apply` refuses such a script, unless it has a `kill`. Then the job leaves a file until it is waited for or killed. An outer shell fails the build if one is left.

## Cost

Such a script fails even if its job succeeds, with the remedy.

## Test

`TestTheChecksNeitherHideAFailureNorMakeOne` in internal/support/script.
