# X-ignored. A rollout waited for a host that had moved to another stage

## How it showed

In a test, a host that `ignore_silent` had taken out of the count got the labels of another stage. It returned, and the rollout ran out of time.

## Cause

Only counted hosts were kept in their stage during a rollout, but an ignored one counts again when it reports.

## Fix

Ignored hosts stay too.

## Cost

None.

## Tests

`rollout.TestAnIgnoredHostStaysInTheStageWhoseRolloutMayCountItAgain`.

## Attacked

Somebody else read the fix, and wrote no variant.
