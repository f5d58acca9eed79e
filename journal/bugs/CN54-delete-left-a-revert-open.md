# CN54. `delete` left a proposed revert set to merge itself

Found by a tester (a model), in "connectors".

## How it showed

The pull request stayed open.

## Cause

`delete` dropped the forge's record and its token at once.

## Fix

The record keeps the open proposals, the commits that were on their way, and the token, until a leader has told the forge. Letting the running worker finish with the token in its memory was simpler, but would not outlast an election.

## Cost

The encrypted token outlives the service until then, or until one leader has tried for a day.

## Tests

`forge.TestTheForgeHearsOfADeletionAfterAnOutageAndAnElection`, `state.TestADeletedServiceKeepsItsForgesTokenUntilTheForgeHasBeenTold`.
