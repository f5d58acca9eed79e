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

## A further form: a substitution in the test of an `if`

`if [ -n "$(lint)" ]; then exit 1; fi` shipped when lint crashed. So did `[ -n "$(lint)" ] && exit 1`. Tests that are conditions looked only at the text.

The failure ends the script, unless the command only looks something up, as `command -v` and `ls` do, or sends its errors to /dev/null.

Cost: `if [ "$(tool --version)" != 1 ]` needs `|| true` if the tool may be missing. The log says so. Test: `TestASearchMayFindNothingButAFailureIsNoAnswer` in internal/support/script.
