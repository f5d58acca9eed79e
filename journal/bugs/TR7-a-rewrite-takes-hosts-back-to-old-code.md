# TR7. A rewrite takes hosts back to old code

Found by a tester (a model), in "trains".

## How it showed

A feature and then a fix were live. A force push reworded the feature. That commit was built first and shipped, so hosts lost the fix for a while.

## Cause

Rewritten commits were queued like new ones.

## Fix

A rewrite that drops a live commit, or one up to the floor, raises the floor. It goes to the first new commit by which all of those have come back, going by id or by author and subject, and otherwise to the tip.
If the rewrite takes several reports, the floor follows the head until a builder has read the whole branch.

Always taking the tip is simpler, but a broken new commit on top of a rebase would then keep the sound ones back.

## Cost

A new field in the reports of builders. A failing commit up to the floor is not left out or reverted, so the train waits for its fix or for `fleetwave hold`.

## Test

`TestARewriteShipsNothingThatLacksALiveChange` in internal/control/state.
