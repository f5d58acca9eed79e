# SA12. Reverts waited for rounds that could show nothing

Found in [the work that was set aside](../work-set-aside.md).

## How it showed

After one culprit's revert, the next had two more rounds. On a busy branch, the round of the whole branch was played twice.

## Cause

The revert counted as a possible fix, though the rounds had lacked that culprit already. The whole round came before the last ordinary one, and the branch had then grown.

## Fix

The revert of a culprit that the last lost round lacked is no possible fix. Whole rounds come when nothing else is missing.

## Cost

None.

## Tests

`TestTheRevertOfOneCulpritIsNotTriedAsTheFixOfTheNext` and `TestOnABusyBranchARevertWaitsForOneWholeRound`.
