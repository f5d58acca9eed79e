# TR70. A retry function passes when every try fails

Found by a tester (a model), in "train-fixes".

## How it showed

With `"$@" && return; sleep 1` in a loop, a failing commit went live.

## Cause

The function's status was that of `sleep`.

## Fix

Such a loop has the status of its last try.

## Cost

None.

## Test

`TestAFailureDoesNotPassForAnAnswer` in internal/support/script.
