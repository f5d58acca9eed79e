# SE5. A secret that failed in a later stage rolled out for ever

Found by a tester (a model), in "settings".

## How it showed

The secret was sent to the second stage again every few seconds.

## Cause

The first stage had kept it through an earlier rollback. So it returned to a release with that very version, which was therefore never rejected.

## Fix

A stage that goes back loses the versions that are at fault, and gets those of the stage that failed.

## Cost

None.

## Tests

`state.TestASecretThatTheFirstStageKeptIsRejectedWhenItFailsInALaterOne`.
