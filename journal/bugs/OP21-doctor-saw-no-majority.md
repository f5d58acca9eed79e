# OP21. `doctor` saw no majority after `keys retire`

Found by a tester (a model), in "operations-2".

## How it showed

With a key that was used for nothing else, "0 of 3 controllers vote".

## Cause

`doctor` alone did not renew its certificate.

## Fix

It does so first.

## Cost

Up to 2 s more if no controller answers.

## Tests

The script `spare-key` in cmd/fleetwave.
