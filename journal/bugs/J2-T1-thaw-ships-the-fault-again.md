# J2 = T1. After "roll back, merge the fix, thaw", the train shipped the fault again

## How it showed

While the fix was being built, a commit that had been merged before it went to every host, with the fault.

## Cause

The oldest commit that might ship was worked out from the bars, and the thaw counted only once a later build had been barred too.

## Fix

The service records a floor (`state/floor.go`). From the withdrawal of a build until just after the thaw it follows the head of the branch, and
then it stays, whatever happens to the bar. The replicated state lets nothing below it depart, be prefetched or pass a gate, and no canary run is
planned for it. A fix may be pushed a moment before the thaw, so the floor goes on rising for one poll and 2 s, and nothing starts
meanwhile. After a withdrawal by 0.1.0 the floor is derived from the bar and the thaw.

That alone was not enough (see below). If the fleet has a builder, the floor also follows the head until one reports a reading of the branch that began after the
thaw, and the leader has logged that. An `abort` of the train's new build sets a floor too. A trial does not run a parent that is below the floor, and no commit up to the floor is reverted.

## Cost

By reasoning: nothing starts for 3 s after such a thaw (with the default `poll`; 62 s at most). Commits wait for the builder's report, which is up to 5 s more, and for as long
as git or every builder is down; `ship` and settings do not. The train then waits for the head's build.
If the head is bad, older commits wait for a person's fix. `ServiceRecord` has three new fields, and the log one new command.

## Tests

`rollout.TestNothingOlderThanTheHeadAtAThawShips`, `rollout.TestAnAbortedCommitDoesNotGoAgainAheadOfItsFix`, `rollout.TestATrialBringsNoAbortedCommitBackToTheCanaries`,
`rollout.TestSettingsNeedNoReadingOfTheBranchAfterAThaw` and `state.TestWhatMayBeTheFixAfterARollbackIsNotReverted`.

## Attacked

Five histories broke the first fix, and are mended: a fix that builders saw a minute late; a thaw of a service that 0.1.0 had frozen; `abort` in place of `rollback`;
a trial whose control was the aborted commit; and a fix that did not build, whose automatic revert then shipped with the fault.
The mend then stopped a service for good, if its queue was full at the thaw after an `abort`: the queue refused the fix, so the branch was never read. It now takes commits until that reading
(`rollout.TestAFullQueueTakesWhatAThawWaitsForAndAForcePush`). An `abort` in the last stage, with two restarts and a second freeze, held. Builders of 0.1.0 and `publish` were only read, as were the changed tests.
