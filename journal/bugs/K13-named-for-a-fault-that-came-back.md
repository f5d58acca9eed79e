# K13. A sound commit was named for another's fault, around a revert by hand

Found by `explore`, in seed 106 with `going-back,settings`, and in seed 9100182.

## How it showed

In 9100182, on 0.3.0, a bad commit was reverted before it had shipped. The commit after it still had the fault, failed in a wave, and was named since "its parent" had succeeded.

## Cause

The line skips a reverted commit, so that parent was the one before the bad commit.

## Fix

An earlier change had mended it: `hasMoreThanItsParent` names nobody whose tree adds another commit. Seed 9100182 fails on 0.3.0, and passes now. Seed 106 passes on both.
Eight histories in which a fix is reverted by hand name no sound commit either.

## Seed 106

It fails at 513934fb and passes at 82787191, whose journal described it as open. The only code between them is ccbcb50b, which landed while that page was being written, so no release has had this bug.
In its trace a commit was built without an earlier fix that had been reverted later, while its control still had that fix. So it lost two rounds, and was named. Since ccbcb50b, `lacksWhatItsParentHas` allows no such round.

## Tests

`TestACommitIsNotNamedForTheFaultOfOneThatIsRevertedLater` is the history of 9100182. `TestNoSoundCommitIsNamedForAFaultWhoseFixWasReverted` has the eight, and has never failed.
