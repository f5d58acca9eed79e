# DB1. A stale Roll back dialog ended and barred a newer build

Found by a tester (a model), in "dashboard".

## How it showed

The dialog was confirmed after a fix had begun to roll out, or had succeeded in the first stage. The fix was barred.

## Cause

The dialog names its rollout, and the rules did not hold the order to it: see OR4.

## Fix

That of OR4. The dialog shows the refusal.

## Cost

As for OR4.

## Tests

`state.TestARollbackOfANamedRolloutSparesANewerBuildOfItsStage`.

`web.TestADialogDoesWhatItSaysAndNothingToANewerBuild` plays it, in Chromium against a real fleet.
