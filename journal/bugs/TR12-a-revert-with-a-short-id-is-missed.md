# TR12. A revert with a short id is missed

Found by a tester (a model), in "trains".

## How it showed

After `git revert --reference`, the reverted commit passed a gate.

## Cause

The builder demanded 40 digits.

## Fix

It asks git which commits an abbreviation names, and checks each against the files as before.

## Cost

Two git commands for each such line.

## Test

`TestTrailersAndRevertsAreReadAsGitWritesThem` in internal/builder.
