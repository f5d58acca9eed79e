# CO88. The train departs past a secret or a label that is being written

Found by a tester (a model), in "core-3".

## How it showed

A wrong secret went out with a sound build. A host that had been moved behind a gate got an unapproved build.

## Cause

That of CO84.

## Fix

That of CO84. A departure, a rollout of settings and the entry to a stage are also refused while a host has yet to move to its stage.

## Cost

None.

## Test

`TestATrainDoesNotDepartWithWhatItHasNotChosen` in internal/control/state. `TestNoStageBeginsBeforeAHostHasMovedToItsOwn` is beside it.
