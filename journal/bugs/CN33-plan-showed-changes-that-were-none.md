# CN33. `plan` showed a deployer changes that were none

Found by a tester (a model), in "connectors".

## How it showed

"with changes to notify", for the very file that was applied.

## Cause

It compared a whole file with one whose addresses were hidden.

## Fix

For a role that cannot see them, it hides them in both, and says that they are not compared.

## Cost

None.

## Tests

cmd/fleetwave/testdata/true-answers.txtar.
