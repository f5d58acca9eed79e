# TR2. `free` cancels `Depends-On`

Found by a tester (a model), in "trains".

## How it showed

B needed A, and both were held. Freeing B shipped it without A.

## Cause

Any `free` overruled every trailer of the commit, for ever.

## Fix

A `free` overrules needs only if they are what holds the commit, and only those. The commit records which.

## Cost

A new field. A waiting commit that was freed from a need before the upgrade must be freed again.

## Test

`TestFreeingAnOrderOverrulesNoNeed` in internal/control/state.
