# X20. Controllers with very slow disks elect no leader

Partly fixed. What is left breaks B9 of [the promises](../../test/check/PROMISED.md).

## How it showed

In virtual time, a bare majority whose synced writes took 5 s had no leader after 45 minutes. It is what [X-slowvote](X-slowvote-no-leader-on-slow-disks.md) has left.

## Cause

A candidate and its voter each make three writes, and the candidate's timeout stops growing at 4.8 s.

## Fix

A candidate measures the time from standing for election until each voter's answer, even one that comes too late to count. From the sixth term in a row without a leader,
its timeout is the longest of these, if that is over 4.8 s, and at most 35 s. A voter may take as long. No rule of safety depends on these times.

These are medians of the time until a leader, over 25 runs each in virtual time, with three controllers. A run was given up after 15 minutes. Before the fix, six runs each were made at 2 s and over.

| Each write takes | Two are up, both slow: before | After | Two are up, one slow: before | After | Three are up, all slow: before | After |
|---|---|---|---|---|---|---|
| 4 ms | 1.7 s | 1.7 s | 1.8 s | 1.7 s | 1.2 s | 1.4 s |
| 0.8 s | 24 s | 24 s | 15 s | 15 s | 19 s | 22 s |
| 2 s | none | 80 s | 42 s | 46 s | none | 57 s |
| 4.5 s | none | 252 s | none | 106 s, but none in 6 runs | none | 123 s |
| 5 s | none | 320 s | none | 118 s, but none in 6 runs | none | 162 s |

At 5 s, 4 of the 69 leaders did not go on to make a command durable within two minutes.

## Cost

The first five elections have the timeouts that they had. After those, and only if a vote has been slow, an attempt that fails for another reason is repeated after up to 70 s, and not 9.6 s.

## Tried and not kept

- Using the measured time from the first election on. Two slow controllers had a leader sooner, but three took twice as long at 0.8 s.
- Adding the time of the controller's own last write to that, and to the 4 s for which an empty one waits to be caught up. One slow controller of two then always had a leader at 4.5 s, but two did not in 3 runs of 25, and an empty one was no better off.
- Doubling on, up to twice the measured time. It was no better.

## What is left

- A write that takes over 5 s counts as failed, and ends a leader's term. That is how a leader with a hung disk makes way, so a higher limit would slow that failover down. It has not been tried.
- If one of a bare majority has an empty disk, and writes take 2 s, there is still no leader. We have not found out which limit stands in the way.
- The runs in the table that had no leader.

## Tests

`consensus.TestTheTimeoutOutgrowsItsLimitOnlyAfterASlowVote` and `TestAVoterThatTakesSecondsForEachWriteElectsALeader`.
`knownbugs/run X20` shows the first two things that are left. Its first case had writes of 5 s, and now has 8 s.

## Attacked

A second reader looked for ordinary recoveries that have become slower. These are the median and the longest time from the healing until a leader, over 20 runs each in virtual time.
In all but the first row, the third controller is dead.

| Fault | Without the fix | With it |
|---|---|---|
| All are cut off from each other for 3 to 6 minutes | 0.7 s, 1.2 s | 0.7 s, 1.2 s |
| One disk hangs for 20 to 40 s | 0.7 s, 3.4 s | 0.5 s, 2.2 s |
| Both do | 0.4 s, 1.4 s | 0.5 s, 1.2 s |
| Both do, and then the link flaps | 1.0 s, 8.4 s | 1.1 s, 7.5 s |
| Writes take 4 s for 90 to 180 s | 2.1 s, 17.5 s | 2.5 s, 9.0 s |
| That, and then a partition of 20 to 40 s | 0.9 s, 1.8 s | 1.3 s, **21.8 s** |
| That, and then a partition of 3 to 6 minutes | 1.0 s, 1.8 s | 0.9 s, 2.0 s |

The one slower case is the cost that is stated above. Raft does not shorten a timer that is running, so it can be up to 70 s. It takes a slow vote and six terms without a leader, and a partition alone begins no term.
Frozen processes were only read: the call to a frozen voter fails after 3 s and is not measured. A frozen candidate may measure its own freeze, which likewise counts only from the sixth term.

The test with a slow voter fails if the measurement, the longer timeout or the voter's longer wait is taken out, and passed 400 runs with them.
The reproduction has kept its limit of 45 minutes. Its old form, with writes of 5 s, now passed 40 runs of 40, so it had to change. Both new cases failed 10 runs of 10, and pass with writes of 4 ms.

## The limits follow the disk

Four limits stood in the way, one behind the other.

- A write still counts as failed after 5 s, so a leader with a hung disk makes way as soon as before. But if it then completes, later ones have twice as long, up to 20 s, until one is quick.
- A fence is answered after a write, and had 2 s. That doubles each time that it runs out, up to 40 s.
- An empty controller gave up waiting for a leader after 4 s, and fenced the election that it was waiting for. It now leaves time for two elections on the slowest disk that it has seen.
- With those three, one slow controller of two still had no leader after 30 minutes in 4 runs of 10. By reading Raft, its timer runs while it writes its own vote, which the measured time left out. With that added, all 100 runs below had a leader.

These are medians of five runs in virtual time, from the leader's death to a durable entry.

| Each write takes | One is slow | Both | Both, and one is empty | The other is empty and quick | Both reboot, and a store is slow too |
|---|---|---|---|---|---|
| 2 s | 50 s | 81 s | 90 s | 44 s | 94 s |
| 4.5 s | 1.9 min | 3.1 min | 3.7 min | 1.8 min | 3.4 min |
| 8 s | 3.3 min | 7.7 min | 7.0 min | 3.1 min | 11 min |
| 18 s | 14 min | 21 min | 16 min | 6.1 min | 26 min |

At 18 s the election takes half of the 45 minutes, so a higher limit would gain little. It was not played on real processes.
The cost: after a vote that took minutes and six terms without a leader, an election is repeated after up to 280 s, and not 70 s. A disk that has just been slow is taken for hung after up to 20 s.
The test is `TestAMajorityWithVerySlowDisksElectsALeader`, which has the two cases of the former reproduction. `knownbugs/run X20` now has writes of a minute.
