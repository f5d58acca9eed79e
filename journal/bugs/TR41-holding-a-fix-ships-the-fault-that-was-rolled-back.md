# TR41. Holding a fix ships the fault that was rolled back

Found by a tester (a model), in "trains".

## How it showed

After a rollback and a thaw, the fix was held. An earlier commit took the fault to every host again.

## Cause

A hold lowered the floor, although the thaw had been given for a branch with that commit.

## Fix

`hold` is refused for a commit between the fault and the floor, unless the service is frozen or the faulty commit is held or reverted. The message says to freeze first, so that a new thaw decides.
Never lowering the floor was weighed, but it would stop the train for a commit that was held before the thaw.

## Cost

One more command in that case.

## Test

`TestWhatMayBeTheFixIsHeldOnlyUnderAFreeze` in internal/control/state.
