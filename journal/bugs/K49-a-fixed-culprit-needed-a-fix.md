# K49. A culprit that had shipped with its fix was said to need one

Found by a model that compared the manual with the code.

## How it showed

After a rollback of that release, `status` asked for a fix or a revert of it.

## Cause

The rollback put it back in the queue, and every queued culprit was listed.

## Fix

One whose success has been withdrawn is not listed, as `where` already had it.

## Cost

None.

## Tests

`rollout.TestACulpritThatWasRolledBackWithItsFixNeedsNoOther`.
