# TR3. A rollback forgets what a commit needs

Found by a tester (a model), in "trains".

## How it showed

B needed A, and a later commit had overtaken both. They shipped and were rolled back, and A was held again. B shipped without it.

## Cause

The needs of an overtaken commit were read from its stored hold, which shipping erases.

## Fix

They are also derived from its trailers and conflicts.

## Cost

None.

## Test

`TestARollbackForgetsNoNeed` in internal/control/state.
