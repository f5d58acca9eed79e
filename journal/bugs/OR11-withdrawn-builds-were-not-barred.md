# OR11. `rollback --to` left withdrawn builds unbarred

Found by a tester (a model), in "orders".

## How it showed

`history` called a build withdrawn, and it shipped to every host.

## Cause

Withdrawals went by all rollouts, and bars by the few releases that are kept.

## Fix

Bars go by every success on record. The goal lists only the last 16, so the kept releases are barred last. Barring by age alone left out the build that the last stage ran.

## Cost

None.

## Tests

`state.TestEveryWithdrawnBuildIsBarred`.
