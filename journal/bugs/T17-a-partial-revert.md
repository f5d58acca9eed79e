# T17. Another team's partial revert got the next sound commit reverted

## How it showed

A bad commit touched two folders. The other team reverted its half, with git's usual message. The bad commit was shown as reverted, and the next commit, which
still had the fault, was convicted in its place.

## Cause

Builders believed the line `This reverts commit`.

## Fix

A builder now undoes the change once more, on top of the revert, and reports the revert only if that alters nothing under `source.paths`. If git cannot tell, because of a conflict,
the lines decide (`builder/hunks.go`): the revert must have changed every place that the commit did, removed the lines that it added, and brought back those that it removed.
A line that has been edited since cannot come back as it was, so there any change will do. A partial revert is an ordinary commit, so the culprit stays the culprit, and Fleetwave reverts the rest.

## Cost

A few more git commands for each revert that a person makes, and after a conflict three more for each file. A whole revert whose conflicts were resolved in an unusual way may be taken
for an ordinary commit. It then ships as the culprit's fix, and `where` does not call the culprit reverted. A builder of version 0.1.0 still believes the message.

## Tests

`TestARevertCountsOnlyIfItLeavesNothingOfTheChangeInTheServicesPaths` and `TestARevertOfPartOfAFileDoesNotCountAlthoughGitReportsAConflict`.

## Attacked

Somebody else reverted half of one file. That was missed if a later commit had edited a line beside the other half, because after a conflict the revert only had to touch every file.
The rule for lines has replaced that.

A second attack broke that rule once. A commit added two lines, a later one edited the second, and a revert of the first line alone counted as whole, since it had changed that place.
A revert must now change each edit of the commit's lines too. The test has both cases.
A commit could also escape the check by copying the message of Fleetwave's own reverts: see X-mimic.

A third broke it both ways. If one edit had changed two of the commit's lines, a revert that left one of them counted as whole. And a whole revert did not count if the edit had already taken one line back.
The rule now goes line by line (`keepsEdit`), and the test has these cases and three more.
By reading, and left: if one edit changes a line of the commit and adds its own beside it, a whole revert that keeps the added line does not count. That errs on the safe side.
