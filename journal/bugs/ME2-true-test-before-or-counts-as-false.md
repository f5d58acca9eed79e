# ME2. A true test takes the right side of `||`

Found by a tester (a model), in "mends".

## How it showed

`[ -z "$(grep skip f)" ] || skip=yes` skipped the tests. The fix of TR63 brought this.

## Cause

The substitution's status replaced the test's.

## Fix

It does so only if the right side exits or returns with a failure.

## Cost

None.

## Test

`TestAFailureDoesNotPassForAnAnswer` in internal/support/script.
