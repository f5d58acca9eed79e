# CN9. After a `cd`, `activate` leaves the host's Python in use

Found by a tester (a model), in "connectors".

## How it showed

`cd app && . ../venv/bin/activate` named no virtualenv, and the rollout succeeded.

## Cause

The script took the working folder for the build's.

## Fix

It looks upwards for itself, and fails if it is sourced from outside the build.

## Cost

None.

## Test

`TestPythonMeansTheSameAfterAMove` in internal/builder.
