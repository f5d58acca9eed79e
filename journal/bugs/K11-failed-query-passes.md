# K11. A failed query passes under `if_missing: pass`

Found by a tester (a model), in "connectors".

## How it showed

Prometheus answered 401 to every query, and the rollout succeeded.

## Cause

A failed query counted as missing data.

## Fix

No wave passes on one. Canaries still leave the matter to the waves. A new leader still forgets a single bad result.

## Cost

Rollouts wait, and may run out of time, while Prometheus is down.

## Test

`TestAFailedQueryIsNotTheMissingDataThatMayPass` in internal/control/rollout.

## Later

The log now has the comparisons whose last result was bad, so a new leader knows of them (`TestANewLeaderKnowsOfAComparisonsBadResult`). The first try gave the new leader the count of bad results as well, and crashed it: other rules expect an answer behind that count.
A command that is killed or cannot start no longer counts as missing data. One that exits with 2 to 125 still does. In one history a script says so that it has no samples, as released versions let it, and in the other it has a syntax error: `knownbugs/run K11`.
