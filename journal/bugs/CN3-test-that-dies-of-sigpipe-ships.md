# CN3. A test that dies of SIGPIPE counts as passed

Found by a tester (a model), in "connectors".

## How it showed

Tests before `| tee` died on a closed socket of their own, and the commit went live.

## Cause

Every status 141 was excused.

## Fix

It is excused only if the writer's pipe has no reader left. See [the design](../failing-lines.md#bash-and-checks).

## Cost

One more process for each writer.

## Test

`TestACommandEndsAtItsFirstFailingLine` in internal/support/script.
