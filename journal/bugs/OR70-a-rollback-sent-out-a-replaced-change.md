# OR70. A rollback sent out a change that had been replaced

Found by a tester (a model), in "order-fixes".

## How it showed

A mistake waited in a frozen service, and a held correction succeeded with a build. A later rollback sent the mistake to all hosts.

## Cause

Since the fix of SE44 the earlier change went on waiting, hidden by the later one until that was rejected.

## Fix

It is forgotten when the later one succeeds.

## Cost

None.

## Tests

`state.TestAChangeIsForgottenOnceAHeldOneHasSucceededInItsPlace`.
