# SA9. A returning commit made the line flip without end

Fixed. Found by `fleetwave-lab explore` (seed 9102026). That was in the work at 0a591e6a, from which the fix and its test come.

## How it showed

A freed commit was to return at the head, which had failed. Canary runs were started and cancelled, and nothing shipped.

## Cause

While the head's parent ran, the head was a suspect and was left out. So the commit returned in the parent. That cancelled the run, which cleared the head.

## Fix

A tree stays as it is while its own run is all that makes it the head.

## Cost

The commit returns after that run. No format or protocol changes.

## Tests

`judge.TestACommitDoesNotReturnInATreeWhoseRunMakesItTheHead`.
