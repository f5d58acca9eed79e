# OP23. `fleetwave-join` ignored a new token or folder

Found by a tester (a model), in "operations-2".

## How it showed

It exited with 0, and kept a revoked or removed identity.

## Cause

Any credentials counted as enrolled.

## Fix

`--enrol-only` with a token fails if they are revoked, or for another region or rack. The script refuses another controller's folder. Replacing them unasked was rejected, since running the script again to change a flag is ordinary use.

## Cost

One call. If no controller answers it, a revocation goes unnoticed.

## Tests

cmd/fleetwave/testdata/other-keys.txtar.
