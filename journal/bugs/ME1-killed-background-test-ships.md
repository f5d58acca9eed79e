# ME1. Killed tests pass `wait $!`

Found by a tester (a model), in "mends".

## How it showed

They did in any script with a `kill`. The fix of TR64 brought this.

## Cause

SIGKILL and SIGTERM were excused in every wait.

## Fix

They are not excused for a job that the script waits for by id, nor for any unless it has killed something, or may have from another process.

## Cost

None.

## Test

`TestAFailureDoesNotPassForAnAnswer` in internal/support/script.
