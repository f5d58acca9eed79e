# ME3. A failing test ships with `| grep -q FAILED && exit 1 || echo ok`

Found by a tester (a model), in "mends".

## How it showed

The commit went live.

## Cause

That of TR60, before `&&`.

## Fix

The same rule holds there.

## Cost

None.

## Test

`TestAFailureDoesNotPassForAnAnswer` in internal/support/script.
