# TR85. `thaw` is refused although the fault was rebased away

Found by a tester (a model), in "gate-fixes".

## How it showed

A was rolled back, and removed from under B.

## Cause

CO71's fix, before it was merged, took the rebased B for a repeat of A.

## Fix

A rebased commit is traced by its title. The first try only counted dropped commits, and took a dropped fix for a mend (TR90, found by reading).

## Cost

None.

## Test

`TestRebasingARolledBackCommitAwayMendsIt` in internal/control/state.
