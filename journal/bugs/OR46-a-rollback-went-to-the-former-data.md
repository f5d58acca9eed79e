# OR46. A plain `rollback` went to the former data folder

Found by a tester (a model), in "orders".

## How it showed

A build had gone out with a new `run.data`. Its rollback took the folder back too.

## Cause

Settings are withdrawn with their build, whatever they are.

## Fix

It is refused, as in OR18. A rollout that changed only a user or a port can still be undone, since that is all that the order can mean. One of data cannot.

A later stage's verdict cannot be refused, so there a stage that has succeeded on the new folder returns to the old build and keeps that folder.

Still open: if the rollout that moves the folder does not succeed, the hosts of its waves return to the former folder. What they wrote meanwhile stays in the new one. A later stage's verdict also still takes a user or a port back (OR68).

## Cost

As for OR18. After such a verdict the next release has the new folder, until a file says otherwise.

## Tests

`state.TestGoingBackMovesNoDataUserOrPort`, `state.TestAChangeOfPortCanBeUndoneByItselfButNotOneOfData`, `state.TestALaterStagesVerdictLeavesTheFirstOnItsData`.
