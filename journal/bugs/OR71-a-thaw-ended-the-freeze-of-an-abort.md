# OR71. A thaw ended the freeze of a colleague's abort

Found by a tester (a model), in "order-fixes".

## How it showed

One operator froze a service and another aborted its rollout. The first one's thaw ended both freezes.

## Cause

The fix of CN83 counted only the order `freeze`.

## Fix

An abort or a rollback that freezes the service counts too.

## Cost

None.

## Tests

`state.TestAThawDoesNotEndTheFreezeOfAColleaguesRollbackUnasked`.
