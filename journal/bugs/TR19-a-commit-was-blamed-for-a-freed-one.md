# TR19. A sound commit was blamed for one that was freed

Fixed. Found by a tester (a model), in "trains", and earlier by `fleetwave-lab explore` (seed 2003497). The fix comes from the work at 0a591e6a.

## How it showed

A bad commit was held, overtaken and freed. It returned in the tree of a sound commit and failed in a wave. The sound commit was named as the likely culprit.

## Cause

A commit was named if its build was barred and its parent's had succeeded, whatever else differed between their trees.

## Fix

Nobody is named whose tree adds a commit besides their own.

## Cost

Such a failure names nobody. No format or protocol changes.

## Tests

`rollout.TestACommitIsNotNamedForTheFaultOfOneThatReturnsWithIt`. `TestACommitIsNotNamedForTheFaultOfOneThatIsRevertedLater` fails on a4cc6e51, and passed already before this fix.
