# CN174. A mended query did not reach the rollout that waited for it

Found by a tester (a model), in "connectors-5".

## How it showed

The runbook says to mend the query. `apply` confirmed that, and the rollout asked the old one until its deadline.

## Cause

A rollout keeps the policy with which it was accepted.

## Fix

A comparison that has had no data gives way to the file's present one of the same name. One that has had data stays, since a pipeline may have applied a query that is meant for the next build.

## Cost

A new leader knows only of the data that it has seen itself.

## Test

`TestARolloutTakesAMendedQueryOnlyIfItsOwnHasNoData` in internal/control/rollout.
