# T5. A culprit was reverted after its fix had been merged, and then the fix was reverted too

## How it showed

A commit called code that its author had forgotten to add. That code was merged during the trial, and then one other commit. The branch was sound
again, but Fleetwave reverted the culprit, and then the fix, which fails without it.

## Cause

`MayBeFixed` waited only if exactly one later commit was untried, so that a busy branch could not hold a revert up for ever.

## Fix

The commit that was newest at the conviction is the culprit's *last chance*. It has every fix that had been merged by then, so it is built as it is
and tried first, and the revert waits until it or a later one has failed. That point does not move with the branch, so the wait ends. After a freeze it is
the newest commit at the thaw. If nothing can try it, the wait ends after `source.timeout` and a bake. "Newest" now leaves out commits that `source.paths` ignores.

We considered waiting only for commits that touch the culprit's files or name it. The fix in the report does neither.

## Cost

By reasoning: on a branch with untried commits, a revert comes up to one build and one failure later. No format has changed.

## Tests

`TestARevertWaitsUntilTheBranchAsItWasAtTheConvictionHasFailed` and `TestARevertWaitsForWhatWasMergedWhileTheServiceWasFrozen`.
`TestARevertWaitsForTheNewestCommitOnlyIfNoOtherWasSkipped` and `TestARevertWaitsForAConflictingCommitButNotForABusyBranch` asserted the bug, because their busy
branches were merged before the conviction. They now merge the same commits after it, and assert the same.
