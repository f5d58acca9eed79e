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
