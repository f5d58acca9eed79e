# TR63. `|| exit 1` hides a failing substitution

Found by a tester (a model), in "train-fixes".

## How it showed

With `test -z "$(lint)" || exit 1`, a commit on which the linter crashed went live.

## Cause

A test before `||`, or at the end of a function, was taken to handle its substitutions.

## Fix

Only a test in a condition is. `if [ -n "$(command -v x)" ]` must go on working, so `if [ -n "$(lint)" ]` still sees only the text.

## Cost

None.

## Test

`TestAFailureDoesNotPassForAnAnswer` in internal/support/script.
