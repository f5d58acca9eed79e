# CN132. A grep for failures before `| head` is false when the tests fail

Found by a tester (a model), in "connectors-3".

## How it showed

`if ./tests | grep FAILED | head` shipped, and so did `has_failures && exit 1 || echo clean`.

## Cause

Only the last reader, and only `if` and `!`, were taken to ask.

## Fix

The reader that answers is looked for in the whole pipeline, and `&& exit 1` asks too.

## Cost

None.

## Test

`TestTheChecksNeitherHideAFailureNorMakeOne` in internal/support/script.
