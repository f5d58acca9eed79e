# Bugs that have no full fix

For each of these, two histories look the same to the node that must act, and the promises demand opposite acts. Each pair was read again against
the code, with the question: what else could that node know? They stay in [knownbugs](../test/knownbugs).

## A bare majority of controllers

| Bug | One history | The other | Safe side | Could it know more? |
|---|---|---|---|---|
| [F4](bugs/F4-no-rollback-without-stores.md) | The absent controller and a disk that was then lost took a rollback. | Nobody ordered one. | Carry it out, and confirm nothing. | Only from a third witness, and none is in reach by the premise. |
| [F9](bugs/F9-wrong-clock-at-a-restart.md) | The clock is right, and a rollback was shown at the deadline. | The clock is wrong, and seconds have passed. | Roll back, and bar nothing. | A store that stayed up could tell, but a stolen one could then turn a shown rollback into a success. |
| [N1](bugs/N1-late-endings-in-explore.md) | The leader's clock is right. | It is fast, and a successor would let the rollout succeed. | End late. | The fence could carry the time. The model refuted that in three ways, and refusing 0.1.0 removes only one. |
| [X2](bugs/X2-a-silent-store-kept-the-others-from-vouching.md) | The silent store has a later mark. | It has none. | Wait. | Excusing it beforehand was built, and lost decisions after an `overrule`. |

Two things could change, and did.

**The ending says no more than is known.** It used to be "out of time after 44m0s", even after 7 s, or after an operator's rollback. Its cause is now
`CAUSE_UNCONFIRMED`. The train treats it as it does a deadline. It cannot say more, because a later leader must be able to repeat it word for word.

**Five controllers are the standard across regions.** All four bugs need a bare majority. With three that is any one outage or reboot, and with five it takes two.
`doctor` says so for a fleet whose controllers span regions.

Dropping the stores as witnesses would remove F4, F9 and N1 together. But no bare majority could then ever reboot, which is X2 made worse.

## Hosts and stores

| Bug | One history | The other | Safe side | Could it know more? |
|---|---|---|---|---|
| [X7](bugs/X7-a-stolen-store-makes-a-build-ready.md) | A store has synced the build. | It holds it in memory, and says the same. | Believe two regions. | No message proves a sync. A third region would outvote one thief, and stop a fleet that has two. |
| [W15](bugs/W15-start-during-a-pending-withdrawal.md) | The pending withdrawal was committed. | It was lost with its leader. | Do not start. | Only the next leader knows. |
| [W30](bugs/W30-an-older-good-build-was-not-started.md) | The forgotten build is good. | It was withdrawn long ago. | Do not start. | A longer history moves the limit, and the state must stay bounded. |
| [W13](bugs/W13-no-restart-while-the-agent-hangs.md) | While the agent is silent, the build was rolled back. | It was not. | Do not start. | A supervisor could ask for permits itself, and would then be a second agent that can hang. |
| [H16](bugs/H16-reboot-with-build-memory.md) | The host will be slow after its reboot. | It will not. | Verify first. | For every build there is a speed at which 30 s are too few. |

Most of these also have a script in [test/regressions](../test/regressions).

| Bug | One history | The other | Safe side | Could it know more? |
|---|---|---|---|---|
| K24, M1 | The bad build holds a lock that the earlier one needs. | It has migrated the database, and the earlier one starts nowhere. | Keep it serving, and name the order that stops it. | Only from a host without the bad build, and after a success there is none. |
| K25, M2 | It holds a lock. | It has migrated a database that the witness does not use. | Believe the witness for one host. | A witness of the same region [is preferred](bugs/K25-a-start-in-another-region-misled.md). It shows nothing of a database for each rack, and a small service has none. |
| K26, M9 | The program is saving. | It hangs. | Wait, and name the order that kills it. That now works in a frozen service too ([HO18](bugs/HO18-a-dismissed-host-ignored-a-stated-drain.md)). | One that saves over a stalled network uses no CPU and no disk either. |
| M10, HO72 | The old program will save to its empty home when it is stopped. | It keeps nothing, and its switch must not pause. | Neither: it switches. | Only by stopping it first, which is the pause. Afterwards both programs have confirmed writes. |
| HO73 | A program with an empty home will save after a silent drain. | It keeps nothing, and hangs. | Neither: it is killed, and that is reported. | Its file can say so, with `run.data` or `drain`. |
| HO88 | The file in a silent program's home is a store's dump. | It is a report, and the program hangs. | Wait. | Logs and tools' settings [are told apart](bugs/HO89-an-unhealthy-store-was-killed.md). |
| HO71 | A hidden file that a start has made is an empty database. | It has a tool's settings. | Stop the old program first. | Only by its first write, which may come during the switch. |
| HO74, HO84, M17 | The request will end in ten minutes. | It is a watch that never ends, and a rollback is due. | Cut it after four minutes. | Upgrades and event streams are told apart. Another answer says nothing of its length. |
| K47 | The first build will succeed. | It will be rolled back, or never get a rollout. | Run it only while a run or a wave covers it. | Not by looking. A new kind of assignment could let canaries keep it, and has not been tried. |
| M12, CO25 | The build was withdrawn while the host was off. | It was not. | Start it, as the brief demands of a host that is cut off. | No message reaches it, by the premise. |

## Slow or dead

| Bug | One history | The other | Safe side |
|---|---|---|---|
| [X20](bugs/X20-no-leader-on-very-slow-disks.md) | The write will finish after 6 s. | The disk has hung. | Give up the lead. |
| [X120](bugs/X120-no-leader-when-controllers-answer-late.md) | The peer will answer after 2 s. | It is dead. | Elect again. |
| [X121](bugs/X121-slow-commits-miss-a-short-deadline.md) | The log turns slow in the last seconds. | It stays quick, and the rollout would have succeeded. | Keep the margin, and end late. |

These three differ from the rest: any one limit could be moved, at the price of slower failovers or of sound rollouts. What cannot be had is no limit.
So [the promises](../docs/GUARANTEES.md) now say, in figures, when a controller counts as up.

One case of X20 had no known cause: a bare majority with one empty disk elects nobody if writes take 2 s. Its log shows a chain of limits. A fence is
answered only after a synced write, and a probe waits for 2 s. With 7 s for a fence both controllers were vouched for, but the empty one then gave up
waiting for a leader after 4 s, in the middle of the other's election, and fenced again. That was not kept, since it elected no leader either. With writes of 1 s and no change, 10 runs of 10 had a leader.

## Later

Two of these answers were too quick. Two stores together can tell the time that one stolen store cannot be trusted with, which leaves of [F9](bugs/F9-wrong-clock-at-a-restart.md#the-stores-keep-time-too) only a restart of the stores as well.
And X120's limit moved from 1.2 s to 10 s with no slower failover, since a late answer can be measured and a dead peer gives none. X20's limit now follows the measured writes in the same way, up to 20 s.

P1's limit that a bare majority shows no ending of a rollout whose acceptance is not durable has no fix. In one history the disks stay whole, and the ending is due. In the other one is lost just afterwards, with the acceptance, and no later leader can repeat the ending. Such a rollout was never confirmed to anybody.
