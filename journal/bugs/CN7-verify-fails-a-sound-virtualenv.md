# CN7. `verify` fails a sound virtualenv

Found by a tester (a model), in "connectors".

## How it showed

`sha256sum -c` failed on `activate`.

## Cause

The output was relocated before it was verified.

## Fix

It is relocated last. What `verify` has added is removed before the second hashing.

## Cost

None.

## Test

`TestPythonMeansTheSameAfterAMove` in internal/builder.
