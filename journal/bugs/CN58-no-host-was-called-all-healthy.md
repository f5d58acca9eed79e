# CN58. No matching host was reported as "every host is healthy"

Found by a tester (a model), in "connectors".

## How it showed

`hosts --troubled` with a misspelt label.

## Cause

An empty list had one meaning.

## Fix

If the list is empty, a second call asks whether any host matches.

## Cost

That call.

## Tests

cmd/fleetwave/testdata/true-answers.txtar.
