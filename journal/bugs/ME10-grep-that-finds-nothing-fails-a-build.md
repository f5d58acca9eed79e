# ME10. A check that grep finds nothing fails a sound build

Found by a tester (a model), in "mends".

## How it showed

`test -z "$(grep TODO f)" || exit 1` failed without a TODO.

## Cause

TR63's fix took grep's status 1 for a failure.

## Fix

In the substitution of a test, status 1 of a grep counts as success. Its status 2, and the other commands of its pipeline, still fail.

## Cost

None.

## Test

`TestASearchMayFindNothingButAFailureIsNoAnswer` in internal/support/script.
