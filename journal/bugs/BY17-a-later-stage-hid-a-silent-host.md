# BY17. In a later stage, a host that might serve an aborted build was not named

Found by a tester (a model), in "bytes".

## How it showed

`unreturned` was empty after an abort in the second stage.

## Cause

A recall was ignored if its release was the first stage's stable one, which it always is for a rollout in a later stage. The overdue hosts had the same mistake.

## Fix

`mayServeAgain` asks that of each host's own stage, for both.

## Cost

None.

## Tests

`rollout.TestARollbackInALaterStageNamesOnlyThatStagesHosts`.
