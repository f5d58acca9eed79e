# SA3. A restarted leader shipped the fault that hosts had just given up on

Fixed. Found by a check from outside (`commits-on-a-late-fault`). That was in the work at 0a591e6a, from which the fix and its test come.

## How it showed

Most hosts had given up on the stable build. The leader was killed and led again, watched the next commit for 2 s, and shipped it with the same fault.

## Cause

The watch lasts as long as the abandoned build did, by the fleet's clock. That clock can miss idle time before a restart.

## Fix

The watch takes the longer of the fleet's time and the wall's.

## Cost

A wrong wall clock can lengthen the watch, up to its limit. No format or protocol changes.

## Tests

`rollout.TestANewLeaderWatchesACommitForAsLongAsTheAbandonedBuildLasted`, which takes the time off the fleet's clock by hand.
