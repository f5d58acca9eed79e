# J3. A relay could leave a rollout with no ending

## How it showed

A stolen relay said that a rollout's traffic was bad before its first wave had opened. The rollout then had no ending, long after its deadline.

## Cause

The leader kept its verdict, the replicated state refuses a verdict before the first wave, and at the deadline the kept verdict went first.

## Fix

Nothing is judged before the first wave. And at the deadline, a rollback that has been rejected gives way to the rollback for the deadline.

## Cost

None.

## Tests

`rollout.TestNoReportIsAVerdictBeforeTheFirstWave` and `rollout.TestARejectedCommandBacksOffAndDoesNotPutOffTheEnding`.

## Attacked

Somebody else read the fix, and reran its reproduction in Go or on real processes. Nothing broke. No variant was written for it.
