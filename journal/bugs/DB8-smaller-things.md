# DB8. Smaller faults of the dashboard

Found by a tester (a model), in "dashboard".

## How it showed

Backquotes in a reason became markup. A panel covered the stale banner. A long word pushed columns out of view. A rolled-back commit's rollout counted as "Queue". Back left a dialog open.

## Cause

Five separate oversights.

## Fix

Only a problem's next step has markup. A panel has the banner too. Subjects wrap anywhere. `Times` uses the last rollout that had the commit. Leaving a page closes its dialog.

## Cost

None.

## Tests

`web.TestARollbackIsNotShownAsDoneWhileHostsServeTheBadBuild`, `web.TestThePageSaysWhatAReleaseLacks` and `web.TestADialogDoesWhatItSaysAndNothingToANewerBuild`, in Chromium against a real fleet. `rollout.TestTheTimeOfARolloutThatWasUndoneIsNoQueueing`.
