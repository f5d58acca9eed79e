# Builds on a local disk

The *cache* is the package that keeps builds on the disk of a host or a store. A *copy* is one build in it, and is
*whole* once every chunk is present, verified and synced.

## What must be read before a start?

P2 says that every chunk on disk matches when a program starts. Three ways to keep that:

1. Trust the hash taken when each chunk arrived, and the file's modification time since. It is free, and wrong: a
   flipped bit changes no time, and during a download the time changes anyway.
2. Take the SHA-256 of everything before each start: 182 ms a core for 200 MB, so 9 s for 10 GB. It would be paid
   after the last chunk arrives and again in a rollback, where time matters most.
3. When a chunk's SHA-256 is checked, also keep its CRC-32 in memory. Before each start read everything again and
   compare those: 43 ms a core for 200 MB, of which the CRC is about 5 and the reading is the rest.

We do the third. The CRCs are never stored or sent, so after a restart it is the second. They also make it cheap to
check every chunk that is served to a peer. What this assumes: damage is an accident, which passes once in four billion
times. Whoever can write to the agent's files on purpose can also do so just after any check.

The cache once read and wrote its files by raw system calls, to save the five that package os spends on each open (last in
commit 6e0cd19). That had never been measured. Three runs of the benchmark below for each, side by side on a loaded machine,
showed no difference beyond the noise: receiving plain pieces ran at 461 to 731 MB/s raw and 374 to 774 through `os.File`, and
serving at 2,604 to 3,582 and 2,663 to 2,930. So it now uses `os.File`.

What a host spends, on one core, with files on tmpfs (taken before verifying went through a mapping; see
[deltas.md](deltas.md)):

    TMPDIR=/dev/shm go test ./internal/distribution/cache -run NONE -bench Host -cpu 1

| Step | MB/s | CPU s/GB |
|---|--:|--:|
| Receive plain pieces: SHA-256, CRC, write | 843 | 1.19 |
| Receive deltas: the same, and read the base and patch it | 712 | 1.41 |
| Serve: read, CRC | 4,726 | 0.21 |
| Verify before a start | 4,654 | 0.21 |
| Verify after a restart | 1,102 | 0.91 |

## No record of what is held

A bitmap on disk would have to be ordered after the chunks that it names, which means a sync for each update, and it
would still be wrong after a flipped bit. So there is none, and a restart hashes what is there. The same code lays out
a new build and repairs an old one. No step needs to come before another, except that all are synced before the copy is
called whole. A killed process can leave a build that is complete and not synced, so a restart syncs everything again.

## Hashing the needed build first

After a restart a host hashes all the builds that it keeps at once, while its clients wait for only one. `Cache.Hasten` made the
others pause between chunks until that one was done. It was removed, and 7ebc17e is the last commit that has it.

It had only been measured inside one process. With four builds of 400 MB and four cores, `BenchmarkRestart` had the needed one
whole after 0.13 s in place of 0.47 on tmpfs, and after 0.38 s in place of 1.99 on a busy machine. To measure real processes,
two agents were pinned to one core, each with two builds of 300 MB, and lost power three times. These are the seconds from the
return of power until the program was started, from one run of each on a busy machine:

| | Median of six | Range |
|---|--:|--:|
| `Hasten` | 1.63 | 1.29 to 1.80 |
| A simpler form: the agent hashes one build at a time, and the needed one beside it | 2.01 | 1.97 to 2.04 |
| All at once, as now | 1.89 | 1.80 to 2.14 |

I expected the simpler form to keep most of the gain. It kept none, because with two builds it still hashes both at once. So
the removal costs 0.3 s here. The cost grows with the size and the number of the other builds: at worst a restart waits for
all of them to be hashed. That was not measured at 10 GB.

## The parts of a copy

`Copy` had 28 fields and five locks, because it did five jobs. Each is now a type with its own locks, listed in the package's
comment. The `tree` has no state, and is the only part that knows what files look like on disk. The `writer` holds the lock that
orders writes against repairs and syncs. Wholeness stayed in the `chunkSet`, and did not move to the writer, because losing a
chunk and ceasing to be whole must be one step.

## No open files

Each read or write opens its file and closes it. That needs no cache of descriptors and no bound on one, and leaves no
writer open to make `exec` fail with ETXTBSY. The same error also stops a running program's file from being repaired.
Then the file is copied and renamed over, and the copy is repaired; that needs room for the file twice.

## Space

A build is admitted if it fits beside what other builds have yet to write. Blocks are not reserved, so something else
can still fill the disk. Then the caches of pieces are thrown away, and if that is not enough the write fails and is
tried again later.

## 10 GB

    bin/fleetwave-lab run scenarios/large-whole.yaml --out DIR --data /dev/shm/lab --host-data /var/tmp/lab

Two hosts on one real disk, two stores on tmpfs, links of 10 Gbit/s. One run of each, on a machine that other work kept
about three quarters busy, so the times are rough.

| | seconds | host_copies | Agent's peak memory |
|---|--:|--:|--:|
| `large-whole.yaml` | 48.6 | 1.00 | 65 MB |
| `large-delta.yaml` | 51.5; its rollback 3.3 | 0.010 | 77 MB |
| `openssl dgst -sha256`, then two `dd conv=fsync` at once to that disk | 14.9 + 24.8 = 39.7 | | |

On links this fast a delta saves bytes and no time. In that run the first store had the build only after 36 s, so most
of the time went before any delta mattered. The stores were short of cores ([upload.md](upload.md)).

Two hosts say little about memory, which grows with peers and cores. So the chunk size was forced to 1 MiB by hand, for
a rack of 40 with 32 cores each. An agent peaked at 153 MB. With a soft limit on the heap it peaks at 95 MB, for the
same CPU.

## How it is tested

`internal/distribution/cache/fault_test.go` follows the named disk steps, and remembers only what was synced. It cuts the power at
every step; kills the process at every step and cuts the power later; and fails every step once, dropping a file's
pages when its sync fails. Nine bugs were planted by hand (a sync left out, a check skipped, and so on), and each
failed a test.
