# CN78. A retry loop ends at its first try

Found by a tester (a model), in "connectors".

## How it showed

With `for try in 1 2 3; do ./fetch && break; sleep 1; done`, one failed try failed the commit.

## Cause

Any failure before `&&` ended the script.

## Fix

A loop goes on after such a line, and fails if its last try has. Merely excusing the line would ship a commit whose tests failed every try.

## Cost

None.

## Test

`TestARetryLoopFailsOnlyIfItsLastTryDoes` in internal/support/script.
