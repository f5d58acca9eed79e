# CN76. `where --wait` exited with 3 for a commit that was rolling out

Found by a tester (a model), in "connectors-2".

## How it showed

A culprit was rolling out with its fix.

## Cause

The command went by `culprit_because` as well as by the stage.

## Fix

It goes by the stage alone.

## Cost

None.

## Tests

cmd/fleetwave/testdata/true-answers.txtar.
