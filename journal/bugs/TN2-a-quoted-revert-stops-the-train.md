# TN2. A bad request that reverts its own commit stops the train

Found by a tester (a model), in plain use.

## How it showed

Such a request was never left out, as a merge or as a squash. Neither was a culprit that its author had landed again with `git revert`.

## Cause

No commit may be left out that reverts something live. Any id that a commit said it reverted counted as live.

## Fix

A merge's own commits do not count, and neither does the revert of a culprit. The builder drops an id that the branch has never had, if the message quotes both that commit and its revert.

## Cost

None.

## Test

`TestABadMergeThatRevertsItsOwnCommitIsLeftOut`, `TestACulpritThatIsLandedAgainByARevertIsLeftOut` and `TestASquashOfAChangeAndItsRevertRevertsNothing`.
