# SE37. `rollback` reported a change of a secret that it did not make

Found by a tester (a model), in "settings".

## How it showed

"version 1 of secret PW -> version 2", although hosts had version 2 and kept it.

## Cause

That of OR43.

## Fix

That of OR43, which had already landed: the versions of secrets are left out of the comparison.

## Cost

None.

## Tests

OR43's script in test/regressions.
