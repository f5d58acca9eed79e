# T5. A culprit was reverted after its fix had been merged, and then the fix was reverted too

Partly fixed: on a busy branch, a second bad commit can still hide a fix that neither touches a file of the culprit nor names it. See [what is left](#what-is-left).

## How it showed

A commit called code that its author had forgotten to add. That code was merged during the trial, and then one other commit. The branch was sound
again, but Fleetwave reverted the culprit, and then the fix, which fails without it.

## Cause

`MayBeFixed` waited only if exactly one later commit was untried, so that a busy branch could not hold a revert up for ever.

## Fix

The commit that was newest at the conviction is the culprit's *last chance*. It has every fix that had been merged by then, so it is built as it is
and tried first, and the revert waits until it or a later one has failed. That point does not move with the branch, so the wait ends. After a freeze it is
the newest commit at the thaw. If nothing can try it, the wait ends after `source.timeout` and four bakes. "Newest" now leaves out commits that `source.paths` ignores.

We considered waiting only for commits that touch the culprit's files or name it. The fix in the report does neither.

## Cost

On a branch with untried commits, a revert comes up to one build, one transfer and one failure later. No format has changed.

`fleetwave-lab incidents --count 100` (seeds 0 to 24, with 102 incidents and 433 culprits) measures this together with J15, T4 and the other fixes to trials, and without those to hosts:

| | Version 0.1.0 | With these fixes |
|---|---|---|
| Wrong reverts; violations | 0; 0 | 0; 0 |
| Sound builds barred | 3 | 2 |
| Culprits not reverted within five minutes | 20 (4.6%) | 43 (9.9%) |
| From a bad commit's merge to its revert | not recorded | p50 192 s, p99 373 s, at most 429 s |
| From a sound commit's merge to its success | 224 s in the median seed | p50 233 s, p99 491 s |

So more culprits missed the lab's five minutes than before, although a trial fix of J15 alone had left only 2. The traces of seeds 0 to 3 show why. This wait takes 25 to 30 s for a culprit that does not build,
and 45 to 80 s for one that fails on hosts, and the parent's whole bake adds up to 40 s. A lone culprit is still reverted within 250 s. But one that was merged on top of another paid for both: its trial
began only after the first revert, and its build without the first was made only after it had failed as it was.

Now a commit on top of a fault that has recurred goes straight to its build without the suspect. If that fails where its parent's does not, it has its trial at once, and is named when the first has been reverted
(`TestASecondCulpritHasItsTrialBeforeTheFirstIsReverted`, `TestACommitThatOnlyNeedsASuspectIsNotBlamedIfThatIsCleared`).

That is not enough. In seeds 0 to 4 the misses fell from 9 of 82 to 5, but seeds 0 to 8 still have 14 of 162 (8.6%), with no wrong revert or bar. We did not run all 25 again. Six of the 14 met an outage.
The others lay on top of one or two other culprits: only one culprit is tried ahead at a time, and the canaries are busy with the commits before it. One, in seed 3, seemed never to be named. It lay on top of two others, and the lab
stopped in the last round of its trial. The lab now plays up to five minutes more for such a commit, which still counts as missed.

## Tests

`TestARevertWaitsUntilTheBranchAsItWasAtTheConvictionHasFailed` and `TestARevertWaitsForWhatWasMergedWhileTheServiceWasFrozen`.
`TestARevertWaitsForTheNewestCommitOnlyIfNoOtherWasSkipped` and `TestARevertWaitsForAConflictingCommitButNotForABusyBranch` asserted the bug, because their busy
branches were merged before the conviction. They now merge the same commits after it, and assert the same.

## Attacked

A second bad commit after the fix hid it, and one run without a result counted as a failure. So the revert now also waits for the three commits before the last chance, for those that conflict,
and for a real result (`TestAnotherBadCommitDoesNotHideTheFixBeforeIt`, `TestARunWithoutAResultDoesNotShowThatTheNewestCommitIsNoFix`). That costs up to three more builds and runs for each culprit.
The two changed tests were read, and are as strict. `TestARevertWaitsUntilTheBranchAsItWasAtTheConvictionHasFailed` now has the commit before the newest fail too.

A second attack broke three things, which were mended:

- A commit that needed a suspect was convicted ahead, without it. The suspect was cleared and later reverted by a person, and the conviction came back. A conviction now stands only
  while all that its build left out is still left out (`TestAConvictionWithoutASuspectThatWasClearedDoesNotComeBackWhenThatIsReverted`).
- A culprit that was convicted ahead was reverted without a look at what had been merged before it was named. Its last chance is now no earlier than the first revert
  (`TestTheRevertOfASecondCulpritWaitsForWhatWasMergedBeforeItWasNamed`). By reasoning, that costs up to one build and one run.
- The wait allowed one bake for four commits, which one group of canaries tries in turn, the newest last. It now allows four (`TestARevertWaitsLongEnoughForOneGroupOfCanariesToTryEveryChance`).

A force push that drops the first revert did no harm (`TestAForcePushThatDropsTheFirstRevertTakesBackTheSecondConviction`). The changed test was read, and is as strict.

## A second bad commit between the culprit and its fix

The last chance then fails although it has the fix. So some commits are now *possible fixes* (`state/fixes.go`). Before it reverts, a builder asks git which commits up to the last chance touch a file of the culprit
or name it, and reports the newest four. If at most eight commits have followed the culprit, the last chance is one too, whatever git says.

A possible fix is tried as it is, which also finds one that a later bad commit has hidden. If it fails, the revert waits for the search that goes on without the culprit anyway. If that convicts a commit in between,
the possible fix is built with the first culprit and without the second. Only a pass of that build changes the outcome: the first counts as fixed, and the second is named and reverted in the usual way.
We considered simply reverting the second first. It would then have had no last chance of its own, since every commit fails as it is while the first is there.

By reasoning, a revert on a quiet branch comes up to one build and one bake later, which the train would have waited for anyway. With a second culprit it also waits for that one's trial, one build and one run.
A possible fix that a builder reports costs as much again, and two `git rev-list`. `RevertJob`, `FinishRevertRequest` and `Commit` have new fields, and a builder of version 0.1.0 reports no possible fixes.

The tests are `TestASecondBadCommitDoesNotGetAFixedCulpritReverted` and `TestCommitsThatTouchOrNameACulpritAreReportedBeforeItIsReverted`.
`TestARevertWaitsUntilTheBranchAsItWasAtTheConvictionHasFailed` and `TestTheRevertOfASecondCulpritWaitsForWhatWasMergedBeforeItWasNamed` expected the revert while the commit before the last chance
had no result without the culprit, which is this bug. They now give it one first.

That wait first broke the script `fetched-builds`. A build command that cannot leave a commit out makes the next commit a suspect whose control fails too, so the search never ended, and the revert
waited for `source.timeout`. It now stops waiting after a whole trial without a control that builds (`TestARevertDoesNotWaitForASearchInWhichNothingBuildsWithoutTheCulprit`).
Another has read that rule, and found only the outage of builds that is named below.

In the simulator, `scenarios/faults/incidents.yaml` has its revert 18.7 s after the bad merge, where version 0.1.0 took 10.1 s. The conviction comes no later. Half of the difference goes to the four chances, and half to this search.

This was attacked with 1,500 random branches of up to 13 commits, which had up to three commits that do not build and fixes for some, and were merged during the search. Every search ended with a commit that could ship.
No unrelated commit was reverted, and a culprit whose fix git had reported was reverted only on branches with three bad commits (38 of them). Faults on hosts were not played. The two changed tests were read, and are as strict.

## A fix that had passed in another region

This needed no other commit. The culprit failed on canaries in one region, while its fix passed in another. Only a pass where a fault has shown makes it count as fixed, and the fix could not be tried there
while the trial had those canaries. But `MayBeFixed` waited only for commits that had no result at all, so the revert could go ahead at the conviction.

It now waits for such a commit as for one that is untried, and the canaries of that region take it first. If they have all died, that wait lasts for `source.timeout` and four bakes. Only the leader's decisions have changed.
The test is `TestARevertWaitsForAFixThatHasPassedOnlyInAnotherRegion`, and the two after it check that the wait ends.

## Chances that queued for one group

Every commit on top of a fault was tried in the fault's regions, so the chances took turns on one group of canaries while the others were idle. In three simulated seeds of `bad-day`,
a culprit that failed on hosts was reverted 12 to 59 s after its conviction. A failure in any region will do, so they now take any free group, and that became 7 to 17 s.
A true fix that passes elsewhere needs one more bake, in the fault's region. The test is `TestTheCommitsThatARevertWaitsForDoNotQueueForTheRegionOfTheFault`.

## A fix that is merged after the conviction

The waits above make this window longer. In two of those three seeds, commit 251 was reverted 26 and 27 s after its fix had been merged.

A builder now looks for possible fixes up to the tip that it is about to push on. Of those after the last chance it reports the oldest four that touch a file of the culprit, and the oldest four that name it.
That list stops growing, so a file that everybody changes cannot hold the revert up for ever. They are treated like any other possible fix. The simulator's builders report none, so this was not measured. By reasoning, each report
costs a build, a run and the search before it. The tests are `TestARevertWaitsForAPossibleFixThatWasMergedAfterTheConviction` and `TestTheOldestCommitsAfterTheLastChanceThatTouchOrNameACulpritAreReportedToo`.

## Two commits in the way

On `bad, needs, bad2, fix` the search convicted `needs`, which only fails without `bad`, and stopped. All four were reverted.

If commits lie between a second culprit and a possible fix, those are now built without both culprits. If that convicts a third, the possible fix is tried without the second, without the third,
and without the two, in that order. Only what the first pass has left out is reverted. The [change that was undone](N5-a-round-that-was-not-side-by-side.md#a-change-that-was-undone) left out suspects,
and tried only the whole set. This one leaves out only a convicted commit, and only where the first culprit would otherwise be reverted now.

By reasoning, the first revert then comes up to one build and one bake later, or a trial later if there is a third culprit. The leader begins that search with an entry in the log (`search_on`), so logs without one replay as before.
That field and `late_fixes` are new, and a controller that does not know them stops at the first entry with one, until it is upgraded. A builder reports late fixes only to controllers that ask for them.

The tests are `TestASecondBadCommitDoesNotGetAFixedCulpritReverted`, with three more branches, and `TestTwoMoreBadCommitsDoNotGetAFixedCulpritReverted`. We also played 1,000 random branches of up to 18 commits, with faults in builds only.
Every search ended, and no unrelated commit was reverted. In the 661 with a reported fix and at most two such commits before it, the culprit stayed. With three it was reverted in 44 of 75, so the reproduction now has that branch.

## The last four changes, attacked

We played 150 random branches with up to three commits that fail on hosts: everywhere or in one region, with commits merged after the conviction, and with changes of leader.
Together with some cases made by hand, that showed three ways to have a fixed culprit reverted. All were mended in the leader's decisions, so no entry replays differently.

- **New with the end of the queue.** A possible fix that is built without a second culprit took a group in any region too. A pass there does not show the fix, and that build is not tried twice, so it counted as a failure.
  It keeps to the fault's regions again (`TestAFixThatIsBuiltWithoutASecondCulpritWaitsForTheRegionOfTheFirst`).
- **The last chance was not waited for once a later commit had failed.** A bad commit that did not build, merged after the conviction, got there long before the fix had passed its second bake.
  The revert now waits for the last chance itself (`TestALaterCommitThatFailsFirstDoesNotEndTheWaitForTheLastChance`).
- **The search ended at a pass in another region,** which missed a second culprit that fails only where the first does. It now waits for the run there, which was made anyway
  (`TestAPassInAnotherRegionDoesNotEndTheSearchForASecondCulprit`).

By reasoning, each costs a revert up to one run. Seed 3 of `incidents` has one late culprit of 18 as before, and a median of 207 s to a revert. Seed 7 has two of 19, which is over the lab's limit, with and without them. After these changes no branch had a wrong revert.
In six, which were not traced, a commit that fails in only one region got past the canaries, as it can if it is tried in another. Three could not be played to the end, since the test's builder does not make a discarded build again for a trial.

By reading, the state is derived as before unless an entry has `late_fixes` or `search_on`, and an older leader refuses a report that has either. The late fixes are at most eight, every wait ends with `source.timeout` and four bakes,
a commit that a force push drops stands for the next one, and a push that loses a race looks for fixes again. Each new test fails without its fix, apart from the two that check that a wait ends. `revertsOf` and the changed reproduction are as strict.

One case was seen in the code, and neither played nor mended. The build without the second culprit may have passed in another region earlier, while only that one was suspected. It then counts as failed. That was [mended later](#a-build-without-the-second-culprit-that-had-passed-in-another-region).

Somebody else attacked the three mends, and they held. Their tests fail without them. With two culprits that fail in one region, and a new leader every 17 s or 29 s, only the second was to be reverted, in six runs.
In the one of those that was played without the mends, the first was. With a new leader every 7 s or 11 s neither was, with or without them ([X96](X96-no-conviction-while-leaders-keep-changing.md)).

## A build without the second culprit that had passed in another region

On `bad, bad2, fix`, the fix was built without `bad2` while only that was suspected, and passed in one region. Then `bad` failed in another. The pass did not show the fix, but it was a result, so the search took
the build for done and `bad` was to be reverted. There was a second way to the same end: if `bad2` did not build, the build without it had no region to keep to.

The culprit's entry now lists such builds (`OpenChances`). Its revert waits for them, and the leader tries each where the culprit failed, as it does a fix that has passed elsewhere as it is.
To keep the commit on that build would have been simpler, but would have changed how old entries replay. So the commit shows its next build while this run goes on, and only the leader's decisions have changed.

It costs such a revert one run, or `source.timeout` and four bakes if that region's canaries have died. The tests are `TestAFixThatHasPassedElsewhereWithoutASecondCulpritIsTriedWhereTheFirstFailed`,
`TestASecondCulpritThatDoesNotBuildDoesNotHideAFixThatPassesElsewhere` and `TestARevertGoesAheadOnceAFixWithoutASecondCulpritHasFailedWhereTheFirstDid`. All three fail without the fix.

Somebody else attacked this. The three tests fail without each of its parts: the list, the wait, and the run's exemption from being cancelled. In the rig, at three moments of that run, the leader changed once or every 7 s,
commits were merged, the builder stopped, or the region's canaries died for 20 s or gave no proof for 30 s. The first culprit was never to be reverted. It was if they stayed dead, if they came and went
until four runs had been cancelled, or if an outage failed the run. The last needs no second culprit, and is older than this fix: see [X135](X135-an-outage-hid-a-fix.md).

## What is left

Every last chance could be treated as a possible fix. But at the lab's pace about a third of all culprits are followed by another before their revert, and each would wait for that one's trial, which takes
minutes. Too many reverts are late already ([N5](N5-a-round-that-was-not-side-by-side.md)). Also, only two further culprits are looked for, so three can hide any fix that does not conflict with the revert.
A sound commit that does not build without the culprit counts as one of the three. So does the fix itself, if only a later commit is a possible fix, as on `bad, bad2, fix, bad3, other`.
With a third, a possible fix would need seven tries, and a commit keeps only eight results.
A fix that follows the conviction, and that git cannot link to the culprit, cannot be waited for on a branch whose newest commit is always untried.
An outage of builds that lasts for the whole of the second culprit's trial also ends the wait. `knownbugs/run T5` shows each case that the README lists.

We tried treating every last chance as a possible fix, in seed 3 of `incidents`. The late culprits rose from 1 of 18 to 8, the median time to a revert from 208 s to 278 s, and a sound commit's time to success from 360 s to 621 s at the 99th percentile.
Two bad commits could still have hidden a fix, so it was not kept.
