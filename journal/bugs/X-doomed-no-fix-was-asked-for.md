# X-doomed and X4. Nobody was asked for a fix while every commit on top of a culprit was tried

## How it showed

Without canaries, a culprit was named after 33 s and could not be reverted. The train tried 43 later commits, one by one, and `status` asked for a fix only after the last, at 407 s.

## Cause

`needs_fix` was set only when nothing was left to try, and any later rollout hid the warning, since it might be the fix.

## Fix

Both are shown once the newest commit has been barred on top of a fault that is neither on trial nor about to be reverted. The train still tries the commits in between, because one may be a fix
that another bad commit hides. `random-day-without-canaries`, which showed this with seed 7322, passed when it was played again. That proves little, since
the seed does not fix which commits are bad: the scenario's clients draw from the same generator.

## Cost

None.

## Tests

`TestAFixIsAskedForAsSoonAsTheNewestCommitHasFailedOnTopOfACulprit` and `TestAFixIsAskedForAlthoughNoCulpritCanBeNamed`.

## Attacked

The first fix asked only if the culprit had been named. With the first run's commits pinned, a later bad commit never was, and the train was still rolling out failing commits after 390 s. That was X4.
Why it went unnamed has not been found out, and X4's test has a simpler history, in which the bad commit has no parent that succeeded. The name no longer matters.

The second fix was only read. It changes nothing but what `status` and `doctor` say. They may ask for a fix while a bisection is still looking for a culprit, which is true of the newest commit.

An unnamed culprit breaks D39. The simpler history is [X31](X31-a-culprit-without-a-sound-parent.md). The first run's may be that or T20, and has no reproduction of its own.
