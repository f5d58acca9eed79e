# T17. Another team's partial revert got the next sound commit reverted

Partly fixed: a revert of half a file still counts as whole if a later commit has edited a line beside the other half, so that git reports a conflict.

## How it showed

A bad commit touched two folders. The other team reverted its half, with git's usual message. The bad commit was shown as reverted, and the next commit, which
still had the fault, was convicted in its place.

## Cause

Builders believed the line `This reverts commit`.

## Fix

A builder now undoes the change once more, on top of the revert, and reports the revert only if that alters nothing under `source.paths`. If git cannot tell, because of a conflict,
the revert must at least have touched every file of the change. A partial revert is an ordinary commit, so the culprit stays the culprit, and Fleetwave reverts the rest.

## Cost

A few more git commands for each revert that a person makes. A builder of version 0.1.0 still believes the message.

## Tests

`TestARevertCountsOnlyIfItLeavesNothingOfTheChangeInTheServicesPaths`.

## Attacked

Somebody else reverted half of one file. That is recognised, except in the case that the first lines give, which was not mended.
