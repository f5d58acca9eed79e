# SE44. A held change swallowed one that was about to roll out

Found by a tester (a model), in "settings".

## How it showed

A secret and a file waited behind a rollout. After later ones with `--hold`, hosts kept the oldest values.

## Cause

A change replaced any earlier one of its subject.

## Fix

A held change replaces an unheld one only in a release with a new build. A refusal was considered, but misses a change that a failing build is carrying.

## Cost

None.

## Tests

`state.TestAHeldChangeLeavesAnEarlierOneToRollOut`.
