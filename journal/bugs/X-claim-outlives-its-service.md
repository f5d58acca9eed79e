# X-claim. A service that left a host while that was off kept its ports there

## How it showed

Found by reading, and then shown by a test. The claim stayed for good, so other programs could bind those ports only if their settings named them.

## Cause

Only the supervisor gave the claim up, when it was told to exit, and after a reboot there was none to tell.

## Fix

A host that remembers running the service gives that order all the same, and the agent gives up the claim.

## Cost

None. A claim that version 0.1.0 has left behind stays, until its file in `ports/` is removed and the host restarts.

## Tests

`TestAServiceThatLeavesAHostWhileThatIsOffGivesUpItsPorts`.

## Attacked

Somebody else read the fix, and found no fault. Nothing was run beyond its tests.
