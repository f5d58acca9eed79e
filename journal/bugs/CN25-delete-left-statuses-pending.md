# CN25. `delete` left forge statuses pending

Found by a tester (a model), in "connectors".

## How it showed

"Rolling out" stayed for good.

## Cause

That of CN54.

## Fix

That of CN54. Those commits get "Dropped: the service has been deleted", unless a new service of that name has them by then.

## Cost

As for CN54.

## Tests

`forge.TestTheForgeHearsOfADeletionAfterAnOutageAndAnElection`, `state.TestADeletedServiceKeepsItsForgesTokenUntilTheForgeHasBeenTold`.
