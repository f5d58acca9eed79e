# Builds that are pinned in memory

**The problem.** An agent spent 3.3 to 3.6 CPU s/GB on a relink, where patching and hashing need about 0.9 on a Xeon. A third was the second reading before a start, which delayed every wave and rollback by
about 2.8 s for 10 GB. By default every build was written whole. [The first attempt](frozen-builds.md) gave each build a read-only tmpfs. It was set aside: it lost both good builds with one base, since it had
replaced mirrors by parity, and it took nearly twice as long for fresh bytes.

**What was built.** A chunk is decoded into the file that will run, and hashed there through a locked mapping. The file stays where it always was: in the memory folder if the build came as deltas, and on the disk
if it came whole. The invariants are in `cache/pins.go`, and the mechanism is package `pin`.

## Why frozen builds were slow on fresh bytes

This is inferred, since the frozen builds were not profiled again. They held a fresh build twice, in their tmpfs and in the page cache of the durable copy, and took all the first at once. So each host touched twice the memory. On a virtual machine a page that has never been used,
or has been handed back, must be fetched from the machine's host. The first run of 0.4.0 on a new machine shows that cost without any huge page: `fast-relink` took 20.0 s and 7.1 CPU s/GB on an agent.
So the likely cause is the amount of new memory, and not the size of its pages. A pinned fresh build is held once, in the page cache, as before.

## Proving that nobody has written

| Option | |
|---|---|
| A read-only tmpfs for each build | It needs a copy for fresh bytes, mount namespaces that outlive the agent, a new kind of start in the supervisor, and an overlay to change file times. An older agent or supervisor cannot use such a build. |
| Change times | A write through a mapping does not move them on tmpfs. |
| A write lease while filling, and then a read lease | The lease allows only one open file, so the read-only mapping would have to be made again at the end, and pages could leave meanwhile. A paused agent would block readers for 45 s. |
| **inotify, and a read lease for a moment before each start** | Whoever opened the file for writing has closed it, which is an event, or still has it, which refuses the lease. It blocks nobody. |

Root can still write to a pinned file, as it could remount a frozen one. Either way the file is then hashed again. Paths, supervisors and file times are as before, so an agent of 0.4.0 runs whatever this one leaves.

Three things get through. Root can write through the agent's own memory. A bit can flip in memory, which the background check finds, as does the reading after a program has failed.
And the kernel merges like events, so a writer that closes a file within microseconds of the agent's own closing of it is missed.

While a file on a disk is filled, the agent's own writes hide a truncation by name. So its length is looked at before each write, and its blocks at the end.
A user may have 128 inotify instances by default, and an agent takes one. With more agents on a machine, the rest read their builds again.

## Getting the pages

1 GiB on four cores of a busy Xeon whose memory was warm, two runs each:

| | CPU s | Seconds |
|---|--:|--:|
| tmpfs, small pages, `pwrite` (as before; its writers spin on one lock) | 1.96, 1.80 | 0.64, 0.63 |
| Small pages, mapped and populated | 1.06, 1.00 | 0.40, 0.43 |
| Small pages used again, mapped (one run) | 0.79 | 0.32 |
| **`MADV_COLLAPSE` in `/dev/shm`,** here for each 2 MiB | 0.53, 0.48 | 0.20, 0.22 |
| A mount of its own with `huge=within_size` | 0.28, 0.30 | 0.08, 0.09 |
| **Huge pages used again** | 0.20, 0.18 | 0.05, 0.10 |
| Mapping and locking what was written: small tmpfs pages; ext4; huge pages | 0.14 to 0.24; 0.03; 0.01 | |

A mount would be quicker for a host's first three relinks, but outlives a killed agent. After those, each build takes the pages of one that has been removed.
A write lease proves that no process still has that file, which is what reuse lacked in the first attempt.

*Wrong guess:* that the table's CPU times told all. With one `MADV_COLLAPSE` for each 2 MiB, a host took 4.4 s for a relink of 4 GB while it kept only 1.4 cores busy, probably because each call waits for a job on every core.
Now one call takes 32 MiB, and two goroutines go ahead of the writers. Patching 1 GB in `BenchmarkRelink` went from 1.18, 0.92 and 0.80 s to 0.33, 0.32 and 0.31 s, in turn on four cores of a very busy machine. Verifying it for a start takes 2 ms.

**Allocating ahead of need was built, and dropped.** It gave each service a spare file once it had a large build. That helps only until the first build is removed, and a host that gets only fresh builds pays for memory that it never uses.
On a machine that was short of processors, single runs of `fast-relink` took 9.8 and 11.6 s with it and 7.1 s without, and `fast-links` 25.5 and 14.1 s with it. Those runs are too noisy to show more than that it gained nothing.

**Pinning only relinks** would leave the second reading on fresh builds, where a pin costs 0.03 CPU s/GB on ext4 and no second copy. It was not timed in a fleet, and neither were small pages.

## In turn with 0.4.0

32 cores of an otherwise idle AMD EPYC with data in `/dev/shm` and memory that had been touched once. The seeds were 7001 to 7003.

| | 0.4.0 | Pinned, at first |
|---|--:|--:|
| `fast-relink`: `seconds` | 5.88, 6.05, 5.94 | 7.75, 7.60, 8.03 |
| `cpu_s_per_gb` | 5.09, 5.21, 5.08 | 3.89, 3.68, 3.78 |
| An agent's; a store's, medians | 3.19; 3.89 | 1.57; 4.42 |
| `fast-links`: `staged_s` | 8.72, 9.03, 9.46 | 10.96, 10.58, 11.22 |
| `cpu_s_per_gb` | 7.76, 7.83, 7.83 | 6.38, 6.44, 6.37 |
| An agent's; a store's, medians | 4.95; 6.60 | 3.25; 7.39 |

**It was cheaper, and slower.** One cause was the collapsing above. The other was not about bytes: hosts began only when the first store had the whole build, 1.5 to 2.4 s late.
`ship` has long ordered its rollout after its upload. The lab's shipper ordered first, which 0.4.0 still accepted and its successor does not, so 0.4.0's figures flatter it.
Now the goal has hosts fetch a build of 64 MiB or more from the moment that `ship` registers it (`track/shipment.go`). No rollout exists until the order, so a `ship` that dies still holds nothing up.

The first store has a relink after 1.5 s, from 3.4, since it writes only deltas. A store's CPU time within the step rose. Perhaps that is because it now gets to assemble and index the build before the step ends, which was not checked.

With both mended, the same comparison was made again, with the seeds 7002 to 7004 after one run to warm up:

| | 0.4.0 | Pinned |
|---|--:|--:|
| `fast-relink`: `seconds` | 6.19, 6.26, 6.15 | 4.14, 4.30, 4.09 |
| `cpu_s_per_gb` | 5.19, 5.18, 5.21 | 3.41, 3.41, 3.41 |
| An agent's; a store's; the shipper's, medians | 3.24; 3.95; 3.11 | 1.63; 3.37; 3.41 |
| `fast-links`: `staged_s` | 8.99, 9.24, 9.10 | 8.88, 8.77, 8.32 |
| `cpu_s_per_gb` | 8.04, 7.98, 8.03 | 6.28, 6.30, 6.21 |
| An agent's; a store's; the shipper's, medians | 5.10; 6.64; 3.11 | 3.22; 6.91; 3.29 |

So a relink takes 0.67 of the time and 0.66 of the processor time, where half was wanted. Fresh bytes take 1.37 floors, where 1.2 was wanted. The shipper has become 6 to 10% dearer, and nobody has looked why.
In the run that warmed up, on memory that had never been touched, `fast-relink` took 20.0 s with 0.4.0. The pinned version came second, so its 4.2 s says nothing about such memory.

`nine-regions` was timed in the same way. It staged in 19.33, 19.48 and 19.60 s against 19.00, 18.88 and 18.72, which is **3% slower**. The whole ship took 20.1 s against 20.0, and 11.0 CPU s/GB against 13.9.
An earlier attempt had too short a time limit. It gave one whole pair, staged in 22.15 s against 21.11, and after two timeouts its last run was killed, for a reason that was not found.

Other results, on busy cores:

- `heavy-day`, cut to 70 MB, 50 commits and four hosts, wrote 0.32 copies for each of 22 switches. About 0.14 is a checkpoint and two mirrors. At 10 GB on eight cores a chain has only five links, which by arithmetic gives over 0.5.
  Replaying links without hashing them, as the frozen builds did, would double that length. It was not brought over, and neither was the rule that keeps a canary from displacing the stores' deltas.
- After both mends, in turn with 0.4.0 on four cores: `nine-regions`, cut to 18 hosts and 130 MB, staged in 12.07 and 11.80 s against 12.15 and 11.82. `many-files`, cut to a quarter,
  took 2.48 and 2.50 s for its first step against 3.01 and 3.37, and 2.10 and 2.11 s for its second against 2.03 and 2.30.
- A reboot with 200 MB on four cores took 0.07, 0.31 and 1.07 s at 0, 1 and 8 links. That is 2.2 CPU s/GB for each link, where the limit on chains assumes 2.
- An agent of 0.4.0 took over a program that ran from a chain of seven links in memory, restarted it, and fetched the next build.
- A fifth of an agent's time in a host's first relink is its base's mirror.

## Room

A build is assembled in memory only once its first delta has come, because one that has nothing in common with its base is about to go to the disk. For the same reason its base gets a mirror only when it is whole.

By default no build takes another's memory, since the loser would have to be replayed in a rollback. The newcomer goes to the disk. Pins on the disk cost nothing to give up, so old ones give way.

Chains may have 16 links, from 4, so checkpoints and their mirrors cost 2/16 of a copy for each switch. A reboot must replay a chain for every service, so services share the 15 s, and a cgroup's quota of processor time counts.

**Stores do not map their files,** although reading is a fifth of their time. Their pages cannot all be locked, and a page fault on a disk that hangs would stop Go's collector, and with it the whole store.
