# X20. Controllers with very slow disks elect no leader

Partly fixed. What is left breaks B9 of [the promises](../../check/PROMISED.md).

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
