# TR8. The old branch ships after a change of branch

Found by a tester (a model), in "trains".

## How it showed

X waited on `main`. The service was pointed at a branch without X, or lost its `source`, and X went to every host.

## Cause

A change of source dropped no commit.

## Fix

Another branch or repository, or none, drops the waiting commits. A builder reports again those that the new branch has, and their holds follow them.
Waiting for a builder to read the branch was weighed, but its report does not say which branch it has read.

## Cost

Commits that both branches have are built again, and are shown as dropped until the next poll.

## Test

`TestNothingShipsFromABranchThatTheServiceHasLeft` in internal/control/state.
