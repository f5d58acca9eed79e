# X-doomed. Nobody was asked for a fix while every commit on top of a culprit was tried

## How it showed

Without canaries, a culprit was named after 33 s and could not be reverted. The train tried 43 later commits, one by one, and `status` asked for a fix only after the last, at 407 s.

## Cause

`needs_fix` was set only when nothing was left to try, and any later rollout hid the warning, since it might be the fix.

## Fix

Both are shown once the newest commit has been barred on top of a culprit that is not about to be reverted. The train still tries the commits in between, because one may be a fix
that another bad commit hides. `random-day-without-canaries`, which showed this with seed 7322, passed when it was played again.

## Cost

None.

## Tests

`TestAFixIsAskedForAsSoonAsTheNewestCommitHasFailedOnTopOfACulprit`.
