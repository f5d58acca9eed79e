# CN11. `$DATA` and `$PORT` are replaced inside shell text

Found by a tester (a model), in "connectors".

## How it showed

`DATA="$DATA/v2"; exec ./app "$DATA"` gave the program the folder without `/v2`.

## Cause

Every argument was expanded before the shell saw it.

## Fix

The text after `sh -c` or `bash -c`, and an image's own command, are passed as they are.

## Cost

A line that relied on `'$PORT'` in single quotes needs double ones.

## Test

`TestVariablesAreNotFilledIntoAShellsText` in internal/host/supervisor.
