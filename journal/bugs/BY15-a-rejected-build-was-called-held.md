# BY15. A commit whose own build was rejected was called `held`

Found by a tester (a model), in "bytes".

## How it showed

An attempt at a fix crashed too. `where` did not mention that, and `--wait` ran out with exit code 5.

## Cause

`explainFailure` looked at the fault beneath a commit before its own bar.

## Fix

A barred commit on top of a fault gives its own bar. It is `failed` when `status` says that the branch needs a fix, and `held` while a trial, a revert or a newer commit may yet free it.

## Cost

Its forge status is red meanwhile.

## Tests

`rollout.TestABarredCommitOnTopOfAFaultHasFailedAndSaysWhy`.
