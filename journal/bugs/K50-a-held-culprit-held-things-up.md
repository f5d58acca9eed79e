# K50. `status` said "held up" of a culprit that later commits overtake

Found by a model that compared the manual with the code.

## How it showed

Later commits shipped all the while.

## Cause

Any culprit that needed a fix was taken to be in the way.

## Fix

It is only if it is not left out, or if commits must wait for it.

`where` still calls such a culprit `failed`, and a commit that was only rolled back `held`. The runbook defines both so, scripts read those values, and each explanation says what happens next.

## Cost

None.

## Tests

`cli.TestACulpritThatIsLeftOutHoldsNothingUp`.

**Later.** `where` now says `withdrawn`: see [one state for a commit](../one-state-for-a-commit.md).
