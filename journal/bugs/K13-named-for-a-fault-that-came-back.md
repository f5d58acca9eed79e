# K13. A sound commit was named for another's fault, around a revert by hand

Found by `explore`, in seed 106 with `going-back,settings`, and in seed 9100182.

## How it showed

In 9100182, on 0.3.0, a bad commit was reverted before it had shipped. The commit after it still had the fault, failed in a wave, and was named since "its parent" had succeeded.

## Cause

The line skips a reverted commit, so that parent was the one before the bad commit.

## Fix

An earlier change had mended it: `hasMoreThanItsParent` names nobody whose tree adds another commit. Seed 9100182 fails on 0.3.0, and passes now. Seed 106 passes on both, so its cause could not be read.
Eight histories in which a fix is reverted by hand name no sound commit either.

## Tests

`TestACommitIsNotNamedForTheFaultOfOneThatIsRevertedLater` is the history of 9100182. `TestNoSoundCommitIsNamedForAFaultWhoseFixWasReverted` has the eight, and has never failed.
