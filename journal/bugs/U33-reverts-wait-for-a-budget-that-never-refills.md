# U33. On an idle branch, reverts wait for a budget that never refills

Found by a tester (a model), reading the record of a rough hour.

## How it showed

On 62 machines, two of six culprits were not reverted half an hour after their merges, although builders were idle.

## Cause

Only new commits add to the budget for rounds that no train waits for. Once it was spent, a service had one such round at a time.

## Fix

The budget does not hold back a branch on which nothing but reverts has been merged for the time of one build. In the leader's tests, four culprits of one burst were reverted after 13 builds' time, against 30.

## Cost

More builds after the last merge: on three seeds of the simulated day `rough`, 1.64 to 1.91 for each commit, against 1.58 to 1.75. Commits shipped just as fast there, and 2 of the 54 culprits were reverted, against 1. On a branch that stays busy and rough, reverts still wait for the budget, and more than four culprits that are held together are still tried one round at a time.

## Test

`TestOnAnIdleBranchNoRevertWaitsForTheBudget`.
