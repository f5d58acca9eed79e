# X120. Controllers that answer late have no leader

Fixed up to a round trip of 10 s, the longest with which any node connects: see the last section. It broke B9 of [the promises](../../test/check/PROMISED.md), since such controllers are up and reach each other.

## How it showed

With about 1,000 threads waiting for 32 cores, no leader lasted in five of [the checks from outside](../outside-checks.md#at-fcd27638), and three rollouts had no ending 28 to 56 s after their deadlines.
That cause was inferred. In virtual time, late messages alone have that effect:

| Each message takes | Result, in one run each |
|---|---|
| 0.5 or 0.9 s | The leader stays. |
| 0.7 s, and the leader is killed | No leader in 45 minutes. |
| 1.1 s | The leader stays, but cannot confirm that it leads. |
| 1.5 or 2.5 s | It steps down, and no entry is durable in 45 minutes. |
| 0 to 1.8 s, at random | The first durable entry came after 39 minutes. |

## Cause

The timeouts between controllers are fixed. A pre-vote must be answered within 0.6 to 1.2 s. The longer timeouts of [X20](X20-no-leader-on-very-slow-disks.md) come only as terms go by, and a pre-vote that fails begins no term.
A leader steps down after 1.6 s without an answer, and has 2 s to confirm that it leads.

## Why it was left open at first

No fix was built. By reading, waiting longer for pre-votes would only move the limit from 1.2 s to 1.6 s. Beyond that, every one of those timeouts would have to follow the measured delay, and a permit,
which lasts 2 s, would run out while the leader confirms it. Longer fixed timeouts would slow every failover.

## Tests

`knownbugs/run X120`, in virtual time. It delays messages, and does not starve real processes.

## The fix

Each connection times its keep-alives. If the round trip to the nearest majority is over 450 ms, it is added to the waits for a vote, a heartbeat's answer, a confirmation and a probe. Below that nothing changes, and one slow controller of three changes nothing for the others, so no ordinary failover is slower.
A dial was given up after 3 s. A longer limit would notice a healed network later, so a new dial still begins every 3 s, and the earlier ones go on for 20 s.

| Round trip | From the leader's death to a durable, confirmed entry, in 8 runs in virtual time |
|---|---|
| 1.4 s | 14 to 40 s |
| 3 s | 47 to 74 s |
| 8 s | 118 to 182 s |

A permit still runs out while such a leader confirms it, so a rollout then ends at its deadline and does not succeed. A silent server costs up to seven open dials for each link, in place of one.
The test is `TestControllersThatAnswerLateElectALeaderThatDecides`.
