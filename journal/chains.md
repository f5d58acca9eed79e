# Builds as deltas on top of a base

A *link* is a build that is kept as the pieces that came, on top of a base. Its *chain* is the links under it, down to a build that is
*assembled*, which means kept as files. The invariants are at the head of `internal/distribution/cache/cache.go`.

**The problem.** Each store wrote every build whole, which at Corvane's rate keeps its disk 86% busy, and each host wrote 10 TB a day. Yet a
build differs from its base by a fifth at most, and a store never reads most builds again.

## One mechanism

What is durable is the files or a link, and a link's files are a cache. Stores and hosts differ in two settings: where those files go
(nowhere, or memory), and how many links a base may have under it before it is assembled on disk (1, or 16, which became 4 with [H16](bugs/H16-reboot-with-build-memory.md)). The writer that orders writes
and syncs is the same for both forms, so there is no second account of when a build is whole.

Only the choices marked as measured were built both ways. The others were decided on paper.

- **Which build is assembled to bound a chain?** Assembling the *new* build is simpler. But a canary puts a new build on the same base every
  minute, and once that base was 16 deep it would write every one of them. So the *base* is assembled, in the background, and no rollout waits.
- **How does damage travel?** One flag for each chain would leave a build broken for good, once its base was damaged and no longer wanted by anybody.
  So a link remembers which chunks of the base each piece reads, and loses only the chunks that depend on a lost one. The swarm then repairs
  those as it always has. A host first mends them from memory, which needs no network.
- **The file.** In a log of records, one bad length loses the rest. In a sparse file, every piece is rounded up to a block. A table at the head has
  neither fault, and says only where to look: each chunk is decoded and hashed after a restart. A chunk that the base has too needs no piece.
- **When is a link not worth it?** When half of the build is files that can be hard-linked, or when it turns out to come mostly as whole chunks.
  The second is judged after an eighth of the build, so a wholly new build writes that much twice.
- **An old base** that one link alone has kept for an hour is released, by assembling that link. One that several rest on saves space, and stays.
- **Indexes** were made of every build as it arrived. Now only a base gets one.
- **An S3 bucket** still gets whole chunks. Deltas there would need the same rules for bases a second time, over a listing that can be stale.
- **A repeated upload** still has the store read the build back, because that is how a build is repaired when both stores have lost the same chunk.
  It now compares checksums of the link and the base, and happens only if the build was in the inventory before the offer.

## Memory

The first design freed memory only when a build was removed. But a host keeps two good builds, the one being rolled out and the next, and a
canary keeps two more, while 800 MB hold three builds of a little over 200 MB. So a build that no program runs from, and that has not just been verified,
gives way to one that is needed. The agent learns what runs from its supervisors, and takes nothing away until all have reported.

The folder is in `/dev/shm` even for root. A mount of the agent's own would be lost with its mount namespace, if it has one, while programs
run on. The agent mounts only where `/dev/shm` forbids running programs.

## A reboot

Decoding the top build chunk by chunk through its chain would need no room. But each chunk reads several of the build below, some far away, so the work can
grow exponentially with the depth. Assembling each link as files would wait for Linux, which lets one core write to a file at a time. So each link is
decoded once, on all cores, from one scratch into another, and only the builds that are wanted become files.

**Measured:** the scratch was first one mapped file. That counted as the agent's own memory, which peaked at 486 MB on `heavy-day`, against a budget of 128. It
is now striped over 16 files.

From the return of power until the program serves, on real processes: 200 MB, hosts of four cores, three power cuts each, on a busy machine.

| | Seconds |
|---|--:|
| Without `--build-memory` | 0.45 to 0.56 |
| With it, at the end of 16 links of 9.5% each | 2.6 to 2.9 |

A rollback after that took 0.21 and 0.28 s, and fetched nothing. The cache's own part, on six cores, one run each:

    GOMAXPROCS=6 go test ./internal/distribution/cache -run NONE -bench Reboot -benchtime 1x -relink-mb 200

| Links | 0 | 1 | 8 | 16 |
|---|--:|--:|--:|--:|
| 200 MB | 0.06 s | 0.24 s | 0.72 s | 1.35 s |
| 600 MB | 0.15 s | 0.58 s | 2.46 s | 3.59 s |

That is about 2 s of one core for each link and GB. By extrapolation, 10 GB at the end of a full chain takes about a minute on six cores, and 12 s on 32 if
it scales. The average chain is half as long. **So at that size a host with few cores misses P8's 30 s.** Hashing only the top build should save about a third,
and would give up the first invariant for the links under it.

## What is written

`heavy-day` with `host_memory_mb: 800`, cut to its first commits, one run each on a busy machine:

| Run | Switches | `store_written_copies` | `host_written_copies` | p50 | p99 |
|---|--:|--:|--:|--:|--:|
| 200 commits | 15 | 0.27 | 0.19 | 54.8 s | 78.8 s |
| 190 commits of 50 MB, with 200 MB of memory, 9 canary groups and bakes of 5 s | 24 | 0.32 | 0.22 | 33.1 s | 70.9 s |

In the first run no host had yet assembled a build on its disk, which adds a sixteenth. In the second, shorter bakes made more of the builds bases.

The whole day, on a quiet machine at `4565722`, gave a `host_written_copies` of 0.158, 0.172 and 0.158 in three seeds, where hosts without memory write 1.05. The p50 was the
same with and without ([the measurements](measurements-at-0.2.0.md#with-builds-in-memory)).

## How it is tested

`fault_test.go` cuts the power, kills the process and fails each step, at every step of a chain's life, for a store and for a host. Nine bugs were planted by
hand. At first nothing tested the steps that end a link, and eight now fail a test. The ninth removes a check against a sync that fails in the background
at the very end of assembling.

**Wrong guesses.** The lab's first run reported a breach of P7, because it looked only for files. It now decodes a store's chain itself, without the cache's
code. And both of the lab's planted bugs were at first missed. With unsynced pieces the host did stay down, but the scenario cut it off so soon after a success
that the checker demanded nothing. A base that was collected in use went unseen because the host fetched the chunks again within a second. That bug now
strikes at a restart, and the scenario cuts the power twice.

The checker excuses a host whose disk was corrupted, so `host-chains-damaged` does not demand that a cut-off host mends its chain. Its logs show that it does, and
`TestDamageTravelsUpAChainAndIsRepaired` demands it.
