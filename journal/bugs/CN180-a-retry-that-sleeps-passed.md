# CN180. A retry with `|| sleep` passed when every try failed

Found by a tester (a model), in "connectors-5".

## How it showed

`for i in 1 2 3; do ./check && break || sleep 1; done` shipped a commit whose check never passed. So did `if [ -n "$(git ls-files | sh ./check)" ]` if the check crashed.

## Cause

`|| sleep` counted as dealing with the failure, and a script that an interpreter is given as a filter.

## Fix

Such a loop now fails if its last try does, like one with `; sleep 1`. An interpreter with a file counts as a check. `CASE=assignment` is fixed with [CN151](CN151-tests-that-crashed-before-grep-shipped.md).

Three forms stay, as in any shell, since each is also how a sound script asks a question. `if ./check | grep FAILED; then failed=1; fi` is `if tool -V | grep 1.2; then have=1; fi`. `while [ -n "$(./check)" ]` is a wait for a server.
And `rc=$?` takes the failure in hand. They are in `knownbugs/K10`.

## Cost

A loop that may run out of tries needs `( ... ) || true`.

## Test

`TestToSleepDoesNotDealWithTheFailureOfALastTry` in internal/support/script.
