# OR64. A second `rollback --to` or `--secret` undid the fix

Found by a tester (a model), in "order-fixes".

## How it showed

One operator went back and sent a fix. The same order from another, seconds later, undid that.

## Cause

The fix of OR36 covered only the plain rollback.

## Fix

For two minutes, an order that would go back to the same release or version again is refused.

## Cost

None.

## Tests

`state.TestASecondRollbackToAReleaseOrOfASecretSparesTheFix`.
