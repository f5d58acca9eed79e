# Builds that are pinned in memory

**The problem.** An agent spent 3.3 to 3.6 CPU s/GB on a relink, where patching and hashing need about 0.9 on a Xeon. A third was the second reading before a start, which delayed every wave and rollback by
about 2.8 s for 10 GB. By default every build was written whole. [The first attempt](frozen-builds.md) gave each build a read-only tmpfs. It was set aside: it lost both good builds with one base, since it had
replaced mirrors by parity, and it took nearly twice as long for fresh bytes.

**What was built.** A chunk is decoded into the file that will run, and hashed there through a locked mapping. The file stays where it always was: in the memory folder if the build came as deltas, and on the disk
if it came whole. The invariants are in `cache/pins.go`, and the mechanism is package `pin`.

## Why frozen builds were slow on fresh bytes

They held a fresh build twice, in their tmpfs and in the page cache of the durable copy, and took all the first at once. So each host touched twice the memory. On a virtual machine a page that has never been used,
or has been handed back, must be fetched from the machine's host. The first run of 0.4.0 on a new machine shows that cost without any huge page: `fast-relink` took 20.0 s and 7.1 CPU s/GB on an agent.
So the cause is the amount of new memory, and not the size of its pages. A pinned fresh build is held once, in the page cache, as before.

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
| **`MADV_COLLAPSE` for each 2 MiB, in `/dev/shm`** | 0.53, 0.48 | 0.20, 0.22 |
| A mount of its own with `huge=within_size` | 0.28, 0.30 | 0.08, 0.09 |
| **Huge pages used again** | 0.20, 0.18 | 0.05, 0.10 |
| Mapping and locking what was written: small tmpfs pages; ext4; huge pages | 0.14 to 0.24; 0.03; 0.01 | |

A mount would be quicker for a host's first three relinks, but outlives a killed agent. After those, each build takes the pages of one that has been removed.
A write lease proves that no process still has that file, which is what reuse lacked in the first attempt.

## Room

A build is assembled in memory only once its first delta has come, because one that has nothing in common with its base is about to go to the disk. For the same reason its base gets a mirror only when it is whole.

By default no build takes another's memory, since the loser would have to be replayed in a rollback. The newcomer goes to the disk. Pins on the disk cost nothing to give up, so old ones give way.

Chains may have 16 links, from 4, so checkpoints and their mirrors cost 2/16 of a copy for each switch. A reboot must replay a chain for every service, so services share the 15 s, and a cgroup's quota of processor time counts.

**Stores do not map their files,** although reading is a fifth of their time. Their pages cannot all be locked, and a page fault on a disk that hangs would stop Go's collector, and with it the whole store.
