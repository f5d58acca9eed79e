# CN125. Half of a file was applied

Found by a tester (a model), in "connectors-3".

## How it showed

The second service's comparison named a secret that was not set.

## Cause

The check before the first order passed over comparisons.

## Fix

It covers every secret that goes to a site. The case of the long name had been fixed by `partKey`.

## Cost

None.

## Tests

cmd/fleetwave/testdata/other-keys.txtar.
