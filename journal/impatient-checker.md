# Programs that misbehave, and a checker that does not wait

This entry explains why the lab gained programs that misbehave and a fault that delays packets, and why its checker now
demands progress while faults are still in place. *Healing* is the end of a run, when the lab undoes every fault.

## The problem

Fleetwave passed every run of the lab, and then failed when it was tried with other people's programs. There were two causes.

- The lab's program was one well-behaved process. It never left its process group, touched its files or signalled its parent.
- The checker asked for progress only from a host that was cut off, or once every fault was undone. A host that had a leader
  to talk to and no permit could stay down for the whole run, come back at the healing, and pass.

## A slow link without netem

Not every kernel has netem, so the lab already carries packets between regions itself. Three ways to delay one node were
weighed.

| Option | Why not, or why |
|---|---|
| Delay by address in the tunnels between regions | A host's own relays are in its region, so the link that matters is missed. |
| Route the node through a TUN device | Its rack's neighbours share its subnet, so they would need routes too. |
| Splice two TAP devices between the node's port and its bridge | Chosen. It catches every frame, and needs no set-up before the run. |

The splice stays after the fault, because removing it would lose the frames in flight, and the fault is meant to be
lossless. ARP is not delayed: the kernel gives a neighbour three seconds. With 700 ms added to a 60 ms path, two round
trips took 1.526 s.

## Seeing a leftover process

A child that has left its session says nothing unless a client happens to reach it, and behind a proxy none does. A
heartbeat from every program would add a line a second for each host to every history. An event when a process is *gone*
would make its absence the evidence, and the checker complains only with proof. So the lab looks in `/proc` once a
second, and records the living only while a host has two programs of one service. In `forks-away` that was 72 lines.

The child logs as its parent. Otherwise its later start would look like an activation after the permit had run out.

The first draft of the rule took an answer from any later program as proof that an earlier one had been stopped. That is wrong
on a shared socket, and wrong for a candidate that is still starting while the fallback serves.

## What the rules allow

- A lab's rollback deadline is 20 s where a real one is 10 minutes, but a round trip does not shrink with it. A host
  under a delay gets 24 s more. Its 30 s to serve again are not scaled, and get nothing more.
- A frozen supervisor may be shown as healthy for 7 s. It was 10 s at first, which is also when a supervisor is
  replaced, so the rule would have passed a status that never noticed.
- A host cannot tell whether the lab or the build killed its supervisor. One such loss must not bar a build, and two may.

## Before and after

One run of each scenario, with the same lab, on the product before and after its fixes. Nine hosts, on a crowded machine.

| Scenario | Before | After |
|---|---|---|
| `answers-without-permits` | Two hosts were down for 43 s, until the healing. | Down for at most 7.4 s. |
| `slow-rollback` | Five hosts kept the withdrawn build for over 51 s, until the healing. | Back in 6.7 s. |
| `frozen-supervisor` | Counted as healthy, and down for 104 s, until the healing. | Down for 10.1 s. |
| `forks-away` | Never ran behind the proxy. 98 programs outlived their drain, and the rollback never finished. | Runs. Back in 2.4 s. |
| `writes-to-build` | About 1,200 starts wrote to their build. No verdict before the deadline. | No write. Rolled back in 3.3 s. |
| `kills-supervisor` | No verdict before the deadline. | Rolled back in 5.5 s and 3.0 s. |
| `flaky-build` | Neither commit ever shipped. | Both shipped. |

## In chaos

Two of the first seven four-minute runs with the new faults and behaviours failed. Both times the lab was wrong.

- A host failed every read after a power loss. Programs now have mount namespaces, and while any of those holds a copy of the
  host's disk, mounting it again brings back the file system that was shut down. The lab now waits until the device is free.
  A test reproduces this; which process held the disk in that run is not known.
- A host's disk stayed full. The lab had not synced the removal of the file that filled it, and a power loss 3.4 s later
  brought it back.

A run with chores then showed the checker wrong. On an inherited socket a bad build crashed after its switch, while its
predecessor, which ignored SIGTERM, answered for another second. That ended the excuse, and the request that then waited
for a permit, with every controller destroyed, was counted against P3. An answer from a draining program no longer ends
the excuse.
