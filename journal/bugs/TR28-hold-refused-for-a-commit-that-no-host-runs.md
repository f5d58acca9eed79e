# TR28. `hold` is refused for a commit that no host runs

Found by a tester (a model), in "trains".

## How it showed

After `ship --build` of an older build, `hold` called the bad commit live.

## Cause

It went by whether the commit had ever shipped.

## Fix

If every stage and gate has a release from before the commit, `hold` queues it again, with those after it. One that may be the fix for a rollback is still refused.

## Cost

None.

## Test

`TestACommitThatHostsHaveGoneBackFromCanBeHeld` in internal/control/state.
