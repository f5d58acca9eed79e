# X120. Controllers that answer late have no leader

Open. It breaks B9 of [the promises](../../check/PROMISED.md), since such controllers are up and reach each other.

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

## Why it is open

No fix was built. By reading, waiting longer for pre-votes would only move the limit from 1.2 s to 1.6 s. Beyond that, every one of those timeouts would have to follow the measured delay, and a permit,
which lasts 2 s, would run out while the leader confirms it. Longer fixed timeouts would slow every failover.

## Tests

`knownbugs/run X120`, in virtual time. It delays messages, and does not starve real processes.
