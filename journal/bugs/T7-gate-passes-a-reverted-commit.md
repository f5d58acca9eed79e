# T7. A gate passed a release with a commit that had been reverted

## How it showed

A harmful commit was reverted during its soak, and the last stage got it all the same. After a verdict there, an older release with the same
fault went in again, and froze the service a second time.

## Cause

A gate looked only at its soak, its approval and its window.

## Fix

A release is obsolete if it would bring its stage a commit that has been reverted or dropped, or if it is below the floor of J2. That is derived
when it is asked for, and the replicated state refuses to let such a release in. It is the first to make way at a full gate. An approval that names
its build overrules the reason that holds at that moment. Settings that have been replaced do not make a release obsolete,
since a later file does not say that the earlier was bad. A commit inside a merge counts too. So that a revert is still recognised after a long soak, the commits that the last
stage lacks are remembered, up to 50,000.

## Cost

Sound commits in an obsolete release wait for the soak of a later one. With long soaks and frequent reverts a stage may need an approval
to get anything. A service with a long soak has more commits in its record. `WaitingRelease` has a new field. In `chaos`, the operator now approves the first release that needs it, and not only the first in line.

## Tests

`rollout.TestAGateHoldsAReleaseWithACommitThatWasTakenBack`, `rollout.TestAGateKnowsOfARevertInsideAMergeAndThousandsOfCommitsLater` and
`rollout.TestOnlyAnApprovalThatNamesAnObsoleteReleaseLetsItPass`.

## Attacked

Three things let a reverted commit through, and are mended: the history's budget (C11) forgot the commit; an approval from a stale page of the dashboard overruled the hold; and a build that was
shipped by its id was never obsolete (`state.TestTheBudgetTakesNoCommitThatAGateMustKnow`, `rollout.TestAGateKnowsOfARevertInABuildThatWasShippedByItsID`). The change to the operator of `chaos`
was read, and is as strict, but that run could then wait in vain for an obsolete release: see N2. Settings that a later file has replaced still pass their gate, where the waves judge them.
An approval that overruled one reason also hid any that arose later, such as the revert of an older commit. It now records all that it overrules (`rollout.TestAnApprovalOverrulesOnlyWhatWasKnownWhenItWasGiven`).
An approval despite a failure on the canaries of one region still hid a later failure in another. Each region is now a reason of its own (`rollout.TestAnApprovalDespiteAFailureInOneRegionSaysNothingOfAnother`). A force push after an approval held the release, as it should.
