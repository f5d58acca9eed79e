# TR21. Equal bytes make a commit live ahead of its gate

Found by a tester (a model), in "trains".

## How it showed

Y undid X, which waited at a gate. `where` called Y live in every stage, and the stage then got X without Y.

## Cause

That of [TR43](TR43-equal-bytes-cancel-a-hold.md).

## Fix

The same.

## Cost

None beyond that.

## Test

`TestEqualBytesEndNoHold` in internal/control/state.
