# TR60. A failing test ships if the script greps for its failure

Found by a tester (a model), in "train-fixes".

## How it showed

With `if ./tests | grep -q FAILED; then exit 1; fi`, a failing commit went live. The fix of CN1 brought this.

## Cause

`pipefail` made the condition false.

## Fix

In an `if` or after `!`, a writer that fails before a reader that succeeds ends the script. A reader that only passes text on, such as `tee`, answers nothing, so there the condition is false as before.

## Cost

Such a writer needs `|| true` if it may fail.

## Test

`TestAFailureDoesNotPassForAnAnswer` in internal/support/script.
