# TR62. A failing background test ships after `kill -0`

Found by a tester (a model), in "train-fixes".

## How it showed

`wait` missed the failure.

## Cause

Any `kill` made the job count as dealt with.

## Fix

A signal that is not meant to end it does not.

## Cost

None.

## Test

`TestAFailureDoesNotPassForAnAnswer` in internal/support/script.
