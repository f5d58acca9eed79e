# J15 and C7 = J7. The search lost the builds that it needed, and looking for them locked up the leader

## How it showed

J15: a second bad commit was merged while the first was on trial, and was never named. The commits around it had been built without the
first culprit, those builds had been forgotten, and no builder was allowed to make them again. `fleetwave-lab incidents --seed 7` shows it.

C7 = J7: with 15,000 built commits waiting in a frozen service, one idle builder's request for work took 2 s, under the lock that the log and
the permits of all services share.

## Cause

Both came from `awaited`, which said which lost builds were worth making again. It knew only of a suspect's parent and of the newest commit,
and it walked the whole line once for each commit.

## Fix

`markNeeded` walks the line once, whenever the line is derived, and marks every entry that the train or the search is waiting for: the newest that
could ship, all that block a search on canaries, a suspect's parent, and the middle of the gap that rollouts are halving. A needed build is kept, and if
it is gone a builder makes it again, with growing pauses if that fails. A build that leaves out a suspect is also kept while its commit waits on top of a fault.

With builds from CI, each unbuilt commit copied the list of those before it. They now share one.

## Cost

By reasoning: stores keep up to one more build for each of the newest 200 commits while a fault is open, and builders repeat builds when a
culprit lies further back than that. No format has changed. [T5](T5-reverted-after-its-fix.md#cost) has the figures of the lab, which other fixes made worse.

## Tests

`TestABuildWithoutASuspectIsKeptForTheSearchAfterItsRevert`, `TestTheSearchHasTheBuildsThatItNeedsMadeAgain`, `TestALostBuildThatCanNoLongerBeMadeIsTriedLessAndLessOften` and
`TestAskingForWorkCostsNoMoreThanApplyingAnEntryHoweverManyCommitsWait`.

## Attacked

Every late culprit in the traces of the lab had been merged on top of another, or met an outage. [T5](T5-reverted-after-its-fix.md#cost) says what was changed for that.
A culprit 251 commits back was also found, with and without canaries, while more commits kept coming.
