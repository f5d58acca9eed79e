# TR130. A retry with two ways out failed although it had succeeded

Found by a tester (a model), in "train-fixes-3".

## How it showed

`a && break || b && break || sleep 1` failed the build if `a` succeeded at its second try.

## Cause

The fix of CN180 cleared the last failure only at one `break`.

## Fix

`|| sleep` is looked through only in a loop with one way out. Any other behaves as in bash, and so can pass when every try has failed.

## Test

`TestToSleepDoesNotDealWithTheFailureOfALastTry` in internal/support/script.
