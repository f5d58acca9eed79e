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
## A majority that has rebooted waits for a store

The tries above let three tests decide, which asked for a leader where an old disk cannot be ruled out. P10 outranks P1, so those tests were wrong, and they now ask for the wait and for a leader once a store is back.

**Fix.** If most voters cannot vouch for their own disks, and nobody leads, they wait for one store's mark even if all of them answer. A controller tells its peers if only its process has restarted, so that it is not counted.
A leader goes on minding the relays' goals until every store has agreed with its log, and not only the first.

**Tried and dropped: waiting for every store.** That loses no decision of which any node still has a record. But one store that has long been dead would then stop every fleet after a power cut, until an `overrule`, which loses decisions itself.
`TestNothingShownIsLost` stalled in two schedules, one of them without any old disk.

**What is left.** The store that answers had missed the decision too, and every store that has it is down. In one history that other store has a later mark, and in the other it was dead all along. Every node that is up has the same disk in both.
`knownbugs/run M44` shows it, and so does `CASE=stale` of the script.

**Cost.** If most controllers reboot together while every store is down, there is no leader, and so no rollback, until one store is back or they are overruled. A restart of the processes alone costs nothing, if `/run` is in memory.

**Test.** `TestAMajorityThatHasRebootedWaitsForAStore`, `TestOneRebootAmongRestartedProcessesNeedsNoStore`, and `M44-most-disks-are-old.py`.
