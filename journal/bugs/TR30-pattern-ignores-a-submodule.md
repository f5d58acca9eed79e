# TR30. A pattern in `paths` ignores a submodule

Found by a tester (a model), in "trains".

## How it showed

Under `**/*.py`, a commit that moved a submodule was ignored.

## Cause

Only a literal prefix could reach into one.

## Fix

A pattern does if any beginning of it matches the submodule.

## Cost

A build that reads such a submodule without fetching it now fails, as it does without `paths`.

## Test

`TestAPatternMayReachIntoASubmodule` in internal/fleet.
