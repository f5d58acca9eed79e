# CO89. A thaw slips in behind a rollback

Found by a tester (a model), in "core-3".

## How it showed

It ended the rollback's freeze, and a queued commit brought the fault back.

## Cause

The leader checked for a mend before the rollback was written.

## Fix

The replicated state checks again.

## Cost

One more field in the log.

## Test

`TestAThawThatFollowsARollbackInTheLogIsRefused` in internal/control/state.
