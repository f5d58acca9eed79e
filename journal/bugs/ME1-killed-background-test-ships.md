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

## A further form: a bare `wait` after a `kill`

Tests that died of SIGKILL shipped once the script had killed its server. So did tests that were still running at its end (K10). Any `kill` excused every job.

A `kill` that names only jobs excuses only those. The script waits at its end for the others, unless it has a trap or kills by other means.

Cost: A server that such a script never kills keeps the build running until its timeout. Test: `TestKillingOneJobExcusesNoOther`.
