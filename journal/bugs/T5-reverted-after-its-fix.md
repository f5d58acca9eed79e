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

## What is left

Every last chance could be treated as a possible fix. But at the lab's pace about a third of all culprits are followed by another before their revert, and each would wait for that one's trial, which takes
minutes. Too many reverts are late already ([N5](N5-a-round-that-was-not-side-by-side.md)). Also, only one second culprit is looked for, so two of them can hide any fix that does not conflict with the revert.
A sound commit that does not build without the culprit counts as one of the two.
An outage of builds that lasts for the whole of the second culprit's trial also ends the wait.

We tried treating every last chance as a possible fix, in seed 3 of `incidents`. The late culprits rose from 1 of 18 to 8, the median time to a revert from 208 s to 278 s, and a sound commit's time to success from 360 s to 621 s at the 99th percentile.
Two bad commits could still have hidden a fix, so it was not kept.
