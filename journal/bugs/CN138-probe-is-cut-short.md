# CN138. A substitution that counts as a probe is cut short

Found by a tester (a model), in "connectors-3".

## How it showed

`if [ -n "$(./tests >log; grep FAILED log 2>/dev/null)" ]` was false when the tests failed.

## Cause

TR63's second fix excused the whole substitution for its last command.

## Fix

Only a single pipeline is excused.

## Cost

None.

## Test

`TestASearchMayFindNothingButAFailureIsNoAnswer` in internal/support/script.
