# SA7. A start that never happened had a serving program stopped

Fixed. Found by `fleetwave-lab explore` (seed 11002893). That was in the work at 0a591e6a, from which the fix and its test come.

## How it showed

A host was frozen until its permit ran out. It then stopped its unhealthy program, which still served, before starting the replacement.

## Cause

The missed start counted as one that had failed beside that program.

## Fix

The first start that never ran shows nothing. The second counts as before.

## Cost

A program that really is in the way is stopped one try later. No format or protocol changes.

## Tests

`reconcile.TestAnUnhealthyProgramIsNotStoppedForOneStartThatNeverHappened`.
