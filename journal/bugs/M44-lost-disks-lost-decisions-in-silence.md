# M44: Lost disks lost confirmed decisions in silence

**Found by** a tester (a model), in "core".

**How it showed.** Two of five controllers lost their disks while the stores were down. With two that lagged they formed a majority, without a confirmed rollback.

**Cause.** An empty peer counted as one that can vouch, unless the empty ones alone were a majority.

**Fix.** If several empty controllers and the absent ones are a majority together, the rest wait for an absent one or for the stores. Two disks that are old, and not empty, still look sound while the stores are down.

A single controller without stores has nobody to vouch for it, and went on from an old disk. Now, if a relay reports a newer goal than its own, it treats that as a restore, and services wait for `keep`. The report is not signed, so only such a controller believes it, and only once after each start.

**Cost.** Those waits.

**Test.** `TestEmptyAndAbsentControllersThatAreAMajorityAreWaitedFor` and `TestALeaderNoticesARelayWithANewerGoal`.

**Old disks.** If several restarted controllers and the absent ones are a majority, the rest now wait for an absent one, or for one store's mark. So four of five that reboot while every store is down have no leader until one is back.
The test is `TestOldDisksAndAbsentControllersThatAreAMajorityAreWaitedFor`.

**What is left.** Every controller answers, every one that had a decision has an old disk, and no store that has its mark is up. That is the same, to all who are up, as a plain power cut after which the controllers return first.
To wait for every store then would let one dead store stop a fleet whose controllers are all whole. `knownbugs/run M44` shows it.

**Tried and dropped: waiting for one store.** If most controllers had restarted, they waited for one mark although all answered. That prevents this loss. But three fault tests require a leader in just that position
(`TestARecordDoesNotVouchForAnOldDisk`, and the two above that end with the absent controller's return), since P1 promises one to a majority that reaches nothing else.

**The loss is no longer silent.** A leader used to overwrite the very mark that proved it. It now reads each store's mark first. Within an era no committed entry is lost, so a mark of its own era that its log lacks is proof, and a store cannot forge one.
The term ends, and the next begins as after a restore. Controllers that start with no store to ask also mind a relay's newer goal, as a single one did.
A mark that the log has compacted away may not be recognised. The first mark of each term takes one more round trip, and a stolen relay can force one `keep` after such a start.
The test is `TestAStoreThatReturnsShowsThatMostDisksWereOld`, in virtual time.
## Built, landed and undone: a majority that has rebooted waits for a store

If most voters could not vouch for their own disks, and nobody led, they waited for one store's mark even if all of them answered. A controller told its peers if only its process had restarted, so that it was not counted.
On real processes that closed `M44-most-disks-are-old.py`. What was left needed a store that had missed the decision too (`CASE=stale`). Four fault tests that ask for a leader in that position were replaced, since P10 outranks P1.

It was undone for a new bug that takes no fault at all. Controllers that start before any store had no leader, unless a record in memory vouched for them. That is so after a reboot of all, and for the data of every release:
`TestTheDataOfEveryReleaseStillOpens` failed for all three. With the stores down, such a fleet could also order no rollback. The four tests are back as they were.

To wait for every store was tried too. It loses no decision of which any node has a record, but one store that has long been dead would stop a fleet after any power cut. `TestNothingShownIsLost` stalled in two schedules, one without any old disk.

So a fix exists, and its price is a leader after a cold start without stores. It would need an upgrade step, and the other fault tests run against it.

The wait has since been restored: see [waiting-for-a-store](../waiting-for-a-store.md).

## Every store, and a signed goal

The wait is now for every store: see [waiting-for-every-store](../waiting-for-every-store.md). That ends the case of a store that had missed the decision.

**What is left, and why no fix exists.** Take two histories. In both the stores lose their power at noon, and the controllers a minute later. In the first the controllers confirm a rollback in that minute, and return with disks from noon. In the second nothing is ordered.
Every controller and store then has the same bytes in both, and P1 demands a leader in the second. Only relays and hosts differ, and they may have rebooted too. A relay that has the goal now always makes the leader notice.
`knownbugs/run M44` shows the first history.
