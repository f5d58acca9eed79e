# Hosts that set the pace

## The problem

A slow host is not silent, so no rule took it out of the count, and `status` did not name it. With disks of 30 MB/s on 1% of hosts, the slowest commits took 1,112 s in place of 258.
A host with a full disk kept the train of a small fleet from leaving at all.

## Which hosts are behind

A host is behind if half of the others have fetched the build, or have started it, and it has not. None of the build's code has run there, so the build is not to blame.
Slowness to get *ready* was left out, since a build that hangs on 3% of hosts would pass. So is a start that the host refuses, unless that host could start nothing before the rollout either.

A host that catches up in the last wave stays out of that rollout's count, or it would hold the rollout up for a whole bake. It counts at once if the build fails there, or if it falls silent.
`ignore_slow` has a `max` of its own, because a limit that is large enough for a region is far too large for slow disks.

## Why

| To find the cause | Verdict |
|---|---|
| The kernel's pressure figures | They cover the whole machine, whose own service may be what is busy, and say nothing of the link. |
| Time each piece's write, and its thread's CPU time | Exact, but it needs a locked thread and system calls for each piece. |
| Sample at each report: a goroutine that computes means the processor, no piece being stored means the link, and anything else the disk | Chosen. It costs a piece nothing. |

In the runs of 0a591e6a, where this was first built, a link of 2 Mbit/s was named rightly three times of three, and a disk of 0.4 MB/s twice of two. The first run with a slow disk named nothing, because the host was waiting to save its goal, so saves are sampled too.
**The processor is the weak one.** An agent that was capped at 2% of a core was put down to its disk for about 15 s, and rightly after that. A goroutine that is starved inside a system call looks as if it waits.

## Figures

`fleetwave-lab sim scenarios/hosts/sim-slow-disks.yaml --pieces 16`, one run in virtual time.

| | Median, s | Slowest 1%, s |
|---|--:|--:|
| No fault | 215 | 255 |
| Without the rule, at 6f79f99f | 856 | 1,112 |
| Under `ignore_slow` | 215 | 255 |
| The same, with the slow hosts counted | 819 | 1,383 |

**The rule has a price.** For the slow hosts themselves, the slowest commits got slower. Such a host needs 333 s for a build, and the goal names a build for about three rollouts of 83 s.
So it can fall behind for as long as the branch is busy, and only a slower train would cure that. `status` warns of it.
