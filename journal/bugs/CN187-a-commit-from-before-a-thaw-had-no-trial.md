# CN187 and CN183. A commit from before a thaw was on trial for ever

Found by a tester (a model), in "connectors-5".

## How it showed

After a rollback, the fix and one more commit failed to build. If that was an outage, neither was built again. If it was the fix's fault, nobody was told.

## Cause

A commit that is older than the head at the thaw may still have the fault that was rolled back, so it got no round. It stayed a suspect, and the head waited for its trial.

## Fix

Only hosts must not run such a tree. A suspect that has failed to build now gets its rounds, which are of builds alone.

## Cost

None.

## Test

`TestACommitFromBeforeAThawIsTriedIfItDoesNotBuild` in internal/control/rollout.
