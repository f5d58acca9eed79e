# TR131. A check that crashed in a function of one line shipped

Found by a tester (a model), in "train-fixes-3".

## How it showed

`f() { cat x | checker; }`, in `if [ -n "$(f)" ]`.

## Cause

The second fix of TR83 took such a function for a look-up.

## Fix

Only a function that has nothing but greps may find nothing.

## Test

`TestAFunctionThatOnlySearchesMayFindNothing` in internal/support/script.
