# TR29. Turning `hold` off stops the train, and `where` denies it

Found by a tester (a model), in "trains".

## How it showed

`where` said that later commits ship without a held one, while they waited.

## Cause

A commit that had been overtaken got no guard.

## Fix

One that is held by order gets the guard of the policy, as it would before being overtaken.
One that a trial holds gets none, since later trees must still be built for it to be tried with its fix. `where` and `status` say that those wait for it.

## Cost

None.

## Test

`TestOnceHoldingIsOffLaterCommitsAreSaidToWait` in internal/control/state, and `TestOnceHoldingIsOffLaterCommitsAreSaidToWaitForACulprit` in internal/control/rollout.
