# CO84. A freed commit skips the canaries

Found by a tester (a model), in "core-3".

## How it showed

`free` came just before the train departed, and a build that no canary had run went to every host.

## Cause

The command named only a commit, and took whichever build that had by then.

## Fix

It names the build and the settings too, and is refused if either has changed. The leader then decides again.

## Cost

One more field in the log.

## Test

`TestATrainDoesNotDepartWithWhatItHasNotChosen` in internal/control/state.
