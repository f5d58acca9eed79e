# Lost racks, lost regions and slow hosts

## The problem

A lost region stopped all commits until the running rollout's deadline, even with `ignore_silent`, since its hosts might have been victims of
the build. `hosts exclude` took one host for each order, or 56 minutes for 13,300. And 1% of slow disks made every commit four times slower.

## One order

`exclude` and `include` take a selector, which is resolved when the order is given. To keep the selector would also exclude a machine that enrols later. Applying
an order for 40,000 of 120,000 hosts took 0.09 s, and its reverse 0.18 s.

Only orders and queries can say "not". An agent of 0.1.1 would read that in a goal as a list with no values, take itself to be dropped, and stop its program.

| `--until-back` ends | Verdict |
|---|---|
| When the whole place is back | One dead machine would keep a region out for ever. |
| For each host, once it has been seen to go and to return | It could be ordered ahead of maintenance. But a host that never went down stays out, and it needs a mark in the log. |
| For each host, once it reports and holds its builds | Chosen. It needs no memory, and errs towards counting. |

## An outage, or a build that takes hosts down

Silent hosts prove nothing, so the leader needs a *witness*: something that the build cannot have harmed, and that was lost within 12 s of a whole rack or region.

1. The region's relays.
2. A host that never reported while it was told to run the build.
3. A host of an earlier wave, if it went within half a bake of one from a later wave. Without this a rack in the last wave would have no witness,
   and that is half of the time on a busy branch. Such a host alone is not enough: a build that kills just after its bake would be its own witness.

A rack that has none of these stays in the count, and so does a lone host that dies after its switch. A power cut and a build that is bad for that hardware
look the same there. `status` and an alert give the order.

Two lesser faults turned up. A host that died in the first wave without being in it became a possible victim as soon as the last wave opened. And the
simulated relays had never enrolled, so no simulated leader knew their regions. `explore` found that one.

## Hosts that come back

An ignored host used to count again at once, and then needed a whole bake. So a region whose hosts return over twenty minutes held one rollout for all that time.
A host that returns in the last wave now counts from the next rollout. Under the two rules it counts at once if the build fails there.

## Slow hosts

A host is behind if half of the others have fetched the build, or have started it, and it has not. Slowness to get *ready* was left out, since a build
that hangs on 3% of hosts would pass. So is a start that the host refuses, unless that host could start nothing before the rollout either.

| To find the cause | Verdict |
|---|---|
| The kernel's pressure figures | They cover the whole machine, whose own service may be what is busy, and say nothing of the link. |
| Time each piece's write, and its thread's CPU time | Exact, but it needs a locked thread and system calls for each piece. |
| Sample at each report: no piece being stored means the link, a goroutine that computes means the processor, and anything else the disk | Chosen. It costs a piece nothing. |

The first real run with a slow disk named no bottleneck. The host had its build, and was waiting to save its goal. Saves are sampled too now.

A link of 2 Mbit/s was named rightly in three runs of three, and a disk of 0.4 MB/s in two of two. **The processor is the weak one.** An agent that was capped at 2% of a core
was put down to its link in five readings of ten, since it was reading and not storing. With the processor tested first, it was put down to its disk for about
15 s, and rightly after that. The likely cause is that a goroutine which is starved inside a system call looks as if it waits. The threads' run delay from the kernel has not been tried.

## Figures

One run each, with `--pieces 16` in the simulator. The last column also waits for 99.5% of all hosts to serve the build or a later one, and then for a bake.
It is finite only because the lab undoes its faults when the last commit has shipped.

| `scenarios/hosts/` | Slowest 1% in 0.1.1, s | Now, s | Over no fault | Target | With all hosts counted, s |
|---|--:|--:|--:|--:|--:|
| `sim-base` | 258 | | | | |
| `sim-region-best-300` | 3,005 | 302 | 1.17 | 1.6 | 1,369 |
| `sim-slow-disks-1` | 1,112 | 272 | 1.05 | 1.3 | 1,362 |

`region-lost`, with one order after 20 s, has a target of 2.0. In the simulator its slowest commit took 50.0 s against 35.7 s for `servers/base-3`, which is 1.40, and 160 s with all
hosts counted. On real processes it took 64.6 and 66.9 s, or 180 and 182 s with all counted, and kept every promise. But the cores were over 90% busy with other work, and the day
with no fault took 91 and 129 s beside it. So there is no real ratio from one sitting. Over the 38 s that such a day took in 0.1.1, it would be 1.7 to 1.8.

**`ignore_slow` has a price.** With all hosts counted the slow disks got worse, from 1,112 to 1,362 s. Such a host needs 333 s for a build, and the goal names a
build for about three rollouts of 83 s. So it can fall behind for as long as the branch is busy, and only a slower train would cure that. `status` warns of it.

## A relay that died before the election

A new leader dated every missing relay, and every silent host, from the start of its term. So a relay that had been dead for hours became the witness of
hosts that a build had just taken down, and the rollout succeeded with 8 of 12. To believe only relays that this leader has heard would be safe, but then a region
that is lost in the last wave, with the leader in it, would need an order. Relays keep a link to every controller, so a follower knows when it lost each one. The new leader now starts from that.
One that has restarted since knows nothing, and has no such witness.

Seed 54 of `explore --with lost-hosts`, at the commit of the retest, named a host as slow that had started in time. A stolen relay had hidden its start, which the page on security allows. The checker now knows that.
