# CO71. `thaw` sends a freed or reworded commit out again unasked

Found by a tester (a model), in "core-3".

## How it showed

It was not refused, and the fault returned.

## Cause

Only queued commits were looked at, and any rewrite counted as a mend.

## Fix

Overtaken commits count too. Builders mark a rewritten commit that has the patch of a dropped one, and that mends nothing.

## Cost

One call of git for each force push.

## Test

`TestAFreedCommitThatWasRolledBackNeedsAMend` and `TestRewordingMendsNothing` in internal/control/state.
