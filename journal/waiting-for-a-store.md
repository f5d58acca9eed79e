# Controllers that have rebooted wait for a store

**The problem.** Two of three controllers confirm a rollback, and come back on disks from before it while the stores are down. All three answer, none has the rollback, and they elect a leader. That loses a confirmed decision ([M44](bugs/M44-lost-disks-lost-decisions-in-silence.md)). To those who are up, it looks like any power cut.

**Options.**

| Option | Loses | Costs |
|---|---|---|
| Go on, and notice when a store returns. | The decision, in that case. | Nothing. |
| Wait for one store's mark. | A decision that this store had missed too. | No leader after a cold start until one store is up. |
| Wait for every store. | Nothing of which any node has a record. | One dead store stops a fleet after any power cut. |
| Confirm orders only once most stores have marked them. | Less than the second. | A round trip to the stores for each order, and a new protocol. It was not built. |

The second had been built, and undone because tests demanded a leader in that position. Safety outranks having a leader, so it is back, and P1 and P10 say so.

**What was added to it.**

- As first built, an overrule freed only the controller that it named. The other two were still a majority that had rebooted, so they went on waiting. Now a controller tells its peers that it has just been overruled. That counts only until some log has an entry of the overrule's term, so it says nothing of the next power cut, and the leader that follows knows that entries may be lost.
- The reason names the stores that would end the wait.
- The lab's checker had counted a controller as up once it reached all the others. It now also asks for a store if most have rebooted.

**The model.** `guard.pml` lets only one controller lose its disk, so it could not show this. `reboot.pml` lets any number do so, with one decision and two stores that can be down, emptied or retired. With three controllers it has 306,893 states, and no leader lacks a durable decision outside the stated limit. Nobody waits once all listed nodes are up. Three flaws are refuted: trusting every peer, trusting a store that has no mark, and awaiting a retired store. Its probes are atomic, and it has neither partitions nor overrules. It was not searched with five controllers, which the tests in virtual time cover.

**Tests that changed.** `TestARecordDoesNotVouchForAnOldDisk`, `TestOldDisksAndAbsentControllersThatAreAMajorityAreWaitedFor`, `TestEmptyAndAbsentControllersThatAreAMajorityAreWaitedFor` and `TestAStoreThatReturnsShowsThatMostDisksWereOld` demanded a leader with no store. Each now demands the wait, and then the same outcome once a store is up. The test of released data starts one store with the controllers.

**What remains, as limits.** A store that had missed the decision too (M44). A restore of a fleet that is only cut off, from every store as well (M23): nothing that the restoring side can see differs from a fire, and `--stores-down` is already the operator's statement. A bare majority's wait for every store (X2, M15), which retiring the dead store ends. Late endings (N1), and disks too slow for an election (X20). No key or order would remove the last two: the first needs knowledge that only absent nodes have, and a longer timeout only moves the second.
