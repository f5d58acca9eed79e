# CN118. A deployer of one service could not name its rollout

Found by a tester (a model), in "connectors-3".

## How it showed

`watch ID` said "this needs view for ID".

## Cause

The id was first tried as a service, and as a rollout only after "not found".

## Fix

It is tried after "denied" too.

## Cost

None.

## Tests

cmd/fleetwave/testdata/other-keys.txtar.
