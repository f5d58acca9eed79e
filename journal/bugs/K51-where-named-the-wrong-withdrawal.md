# K51. `where` named the wrong rollout, or "unknown", for a withdrawn commit

Found by a model that compared the manual with the code.

## How it showed

It said "which unknown took back" after a restore, and named the newest withdrawn rollout for a commit of an earlier one.

## Cause

It looked only at the latest rollout.

## Fix

It names the oldest of the withdrawn rollouts that had the commit, and says "before a restore" if the order is lost.

## Cost

None.

## Tests

`rollout.TestAWithdrawnCommitNamesTheRolloutThatItShippedIn`.
