# CN115. `deploy/ci-ship.sh` said "refused" for a rollout that succeeded

Found by a tester (a model), in "connectors-3".

## How it showed

The first try exited with 5, and the second reached no controller.

## Cause

It kept only the last code.

## Fix

After a 5, only 0 or 3 replaces it.

## Cost

None.

## Tests

`deploy.TestTheCIRecipeTakesNoLaterRefusalForTheFateOfAnEarlierTry`.
