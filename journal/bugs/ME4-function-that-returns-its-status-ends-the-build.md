# ME4. A predicate that returns `$?` ends a sound build

Found by a tester (a model), in "mends".

## How it showed

`have() { command -v $1; return $?; }` failed the commit. The fix of TR61 brought this.

## Cause

The failure was taken for unhandled.

## Fix

A test, assignment, `return` or `exit` that reads `$?` handles it.

## Cost

None.

## Test

`TestAFailureDoesNotPassForAnAnswer` in internal/support/script.
