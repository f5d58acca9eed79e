# The measurements as they stood at version 0.2.0

The manual has the present figures only. These are the pages that it replaced, with each figure's commit, target and caveats.

## Performance

With TLS and verification on, a new build of 200 MB reaches 144 hosts in nine regions in 1.19 times the *floor*, which
is the least time that the links allow. libtorrent takes 1.78 times the floor on the same network. After a small change,
1.6% of the bytes move.

**Each figure was taken at the commit named beside it, and has not been measured since.** The journal has [all earlier
measurements](performance-history.md), and [the measurements](measurements-at-0.2.0.md) has larger fleets.

The figures come from real processes on rate-limited links in [the lab](../internal/lab/README.md), on one machine of 32 cores. Each is the
median of three runs, with the worst in brackets. *Copies* are the bytes that crossed a kind of link, divided by the
size of the build. [The scenarios' page](../scenarios/README.md) defines every field. To repeat a run:

    make build
    sudo bin/fleetwave-lab run scenarios/NAME.yaml --out out/NAME --data /dev/shm

### What the fixes since 0.1.0 cost

A build spreads about as fast as before. **Days with bad commits are slower, and the slowest 1% of `bad-day` take about twice as long.**
Times are in seconds, and p50 and p99 are from merge to healthy. Bold figures miss their target. These are the latest runs, with the seeds 1 to 3:

| Scenario and commit | p50 | p99 | Culprits named | Culprits reverted |
|---|--:|--:|---|---|
| bad-day, `26040460` | **34.1 (35.1)** | **78.9 (91.2)** | 6, 6, 6 | 6, 5, 6 |
| corvane-bad-day, simulated, `499eb6b5` | **225 (226)** | **355 (386)** | 9, 9, 9 | 9, 9, 9 |

The three seeds of bad-day ran at once on a quiet machine of 32 cores, and kept half of them busy. Version 0.1.0 was not run in turn with them, so part of the gain on the next table may be the machine's.
That table is the last comparison in turn.

| Scenario, and the commit of "Then" | Figure | Target | 0.1.0 | Then |
|---|---|--:|--:|--:|
| bad-day, `1d6cbd1` | p50 | 33 | 31.8 (32.0) | **39.4 (41.5)** |
| | p99 | 48 | 41.7 (47.0) | **126.5 (133.0)** |
| | Culprits named, of six, by seed | | 6, 6, 6 | 5, 6, 6 |
| | Culprits reverted | | 6, 6, 6 | 4, 5, 5 |
| heavy-day, `1c577ba` | p50 | 56 | 51.6, one run | 55.7 (**57.6**) |
| | p99 | 90 | 70.8, one run | **101.0 (101.2)** |
| | `whole_uploads` | | 0, one run | 2 (6) |
| corvane-bad-day, simulated, `8ab1cd0` | p50 | 220 | 214 (218) | **224 (226)** |
| | p99 | 320 (360) | 267 (283) | **349 (384)** |
| | `whole_uploads` | | 0 (0) | 3 (5) |
| incident-day, `3c5a57e` | p50 | | 36.9 (37.2) | 45.1 (48.1) |
| | p99 | | 115 (119) | 139 (168) |
| | Culprits reverted, of three, by seed | | 3, 3, 3 | 3, 2, 3 |
| | Sound builds barred | | 2, 1, 1 | 0, 0, 0 |
| nine-regions, `3c5a57e` | `staged_s` | 18.24 | **18.90 (19.03)** | **19.07 (19.23)** |
| | `seconds` | 22.4 | 19.29 (19.49) | 20.00 (20.03) |
| | CPU s/GB | 9 | **13.1 (15.3)** | **13.8 (13.8)** |
| smoke, `3c5a57e` | From `ship` until a build that crashes is rolled back | | 4.4 (4.5) | 7.7 (8.0) |
| | p50 | | 10.0 (11.0) | 11.6 (11.7) |

Version 0.1.0 (`f3092f0`) and the later commit ran in turn on a quiet virtual machine of 32 cores, with `seed` set to 1, 2 and 3 in the scenario's file. The three seeds of
bad-day ran at once, and kept about three quarters of the cores busy. Those of incident-day ran at once too. The simulated figures of 0.1.0 are the earlier ones, from `5189706`.
All were taken before [each wave of a large build waited for its hashing](rules-in-0.2.0.md#only-simulated-or-only-on-paper), and before a last fix to trials (X9).

The checker passed every run of the four days at the later commits, and only bad-day left a culprit unnamed. That was commit 251, which crashes after 3 s, and no run of the later commit reverted it.
Its author merges a fix after about a minute. In incident-day the author's fix came before the revert. In bad-day and corvane-bad-day no bad build started beyond the canaries.

The causes are **by reasoning**, since no run here took out one fix at a time. Hosts take a second look before a build is failed ([T3](bugs/T3-one-failure-on-two-hosts.md#cost)).
A trial needs more builds and bakes ([T4](bugs/T4-T8-a-trial-ran-an-old-build.md#cost)), and a revert waits for untried commits ([T5](bugs/T5-reverted-after-its-fix.md#cost)).

Bad-day was then traced **in the simulator**, with seeds 1 to 3, where it behaves much the same:

| | 0.1.0 | `a12d05ce` | With the queue mended |
|---|--:|--:|--:|
| p50 | 30.3 (30.5) | 33.5 (34.9) | 32.7 (33.6) |
| p99 | 40.8 (45.1) | 95.1 (110.4) | 84.2 (91.5) |
| From the conviction to the revert, for a culprit that fails on hosts | not traced | 12 to 59 | 7 to 17 |
| Culprits named, of six, by seed | 6, 6, 6 | 5, 6, 6 | 6, 6, 6 |

The slowest commits are those that wait behind a culprit. Its trial takes 16 to 32 s, and the revert then waits for the commits that may be its fix. Those [queued for one group of canaries](bugs/T5-reverted-after-its-fix.md#chances-that-queued-for-one-group)
while the others were idle, which was needless, and has been mended. What remains is the price of the two fixes.

Commit 251 is merged 31 to 43 s after another culprit, 229, so it can have no verdict until it has been built without that one. In the seed that left it unnamed, 229 was reverted 98 s after its merge, and
the fix for 251 had come 4 s earlier. The next build passed and shipped, so there was nothing left to revert, and no reason to build 251 by itself.

### Against `11320ea`

At `737a6e8`, timed alternately with `11320ea` on a virtual machine whose memory had been filled once. No sysctl was
changed. [fast-links](fast-links.md) has the bottlenecks.

| Scenario | Figure | Target | `11320ea` | Measured | |
|---|---|--:|--:|--:|---|
| fast-links | `staged_s` x floor | 1.45 | 1.83 (1.85) | 1.43 (1.46) | met, **missed by the worst run** |
| | CPU s/GB | 6 | 8.1 (8.3) | 7.6 (7.7) | **missed** |
| | the agent's memory, MB | 256 | 76 (78) | 97 (98) | met |
| lone-hosts | `staged_s` x floor | 1.30 | | 1.13, one run | met |
| | WAN copies | 1.15 | | 1.10, one run | met |
| nine-regions | `staged_s` x floor | 1.14 | 1.18 (1.18) | 1.19 (1.19) | **missed** |
| | WAN copies | 1.05 | 1.06 (1.06) | 1.06 (1.06) | **missed** |
| | CPU s/GB | 9 | 12.7 (13.2) | 13.5 (13.5) | **missed, and 6% worse** |

In one run each, wide-racks took 1.17 times the floor, deep-regions 1.20 and detour 1.15, and relink's `seconds` was 0.525
of it. `stragglers` was not run again. The next section has the earlier figures of all five, from another machine.

### Spreading a build

At `b1e75f1`, on an otherwise idle machine. The floor is 16 s. `staged_s` is the time until 99.5% of the hosts hold the
build, and `seconds` is the time until the rollout ends. The median meets every target, but the aim of 1.10 times the
floor is missed.

| Scenario | Figure | Target | Measured | |
|---|---|--:|--:|---|
| nine-regions | `staged_s` x floor | 1.25 | 1.18 (1.18) | met |
| | `seconds` x floor | 1.40 | 1.20 (1.21) | met |
| | WAN copies | 1.10 | 1.06 (1.06) | met |
| | copies per rack | 1.15 | 1.05 (1.06) | met |
| | store copies | 2.3 | 2.25 (2.26) | met |
| wide-racks | `staged_s` x floor | 1.35 | 1.19 (1.21) | met |
| | WAN copies | 1.15 | 1.07 (1.08) | met |
| | copies per rack | 1.20 | 1.05 (1.06) | met |
| deep-regions | `staged_s` x floor | 1.35 | 1.20 (1.20) | met |
| | WAN copies | 1.15 | 1.06 (1.08) | met |
| | copies per rack | 1.20 | 1.03 (1.04) | met |
| detour | `staged_s` x floor | 1.35 | 1.16 (1.21) | met |
| | WAN copies | 1.15 | 1.06 (1.06) | met |
| | copies per rack | 1.20 | 1.04 (1.05) | met |
| stragglers | `seconds`, faulted over undisturbed | 1.15 | 1.07 (1.10) | met |
| | WAN copies, faulted | 1.25 | 1.22 (1.26) | **missed by the worst run** |
| relink | `host_copies` | 0.05 | 0.016 (0.016) | met |
| | `seconds` x floor | 0.5 | 0.495 (0.53), or 7.9 s | barely met, **missed by the worst run** |
| | `rollback_s` x floor | 0.3, and less than the rollout | 0.16 (0.18), or 2.5 s | met |
| | `host_copies` in the rollback | 0 | 0.000 (0.000) | met |

Outside nine-regions the stores sent 1.88 to 2.47 copies. The 432 hosts of `stragglers` keep the cores 95% busy, so its
times measure the machine as much as the network.

### Compared with libtorrent

nine-regions at `050e688`, in turn on a virtual machine of its own. libtorrent had the processors that it needed: it kept the 32 cores 60% busy.

| | `staged_s` | x floor | WAN copies | Copies per rack | Store copies | CPU s/GB |
|---|--:|--:|--:|--:|--:|--:|
| **Fleetwave** | 18.97 (19.16) | 1.19 (1.20) | 1.06 (1.06) | 1.05 (1.05) | 2.24 (2.32) | 13.9 (14.5) |
| libtorrent, without TLS | 28.51 (28.75) | 1.78 (1.80) | 4.18 (4.20) | 2.82 (2.83) | 6.08 (6.08) | 14.6 (15.1) |

libtorrent has done better in other runs: 1.56 to 1.73 times the floor, and 10.5 CPU s/GB. From two origins that both have the file already, it has reached
1.34 to 1.41 ([rivals](rivals.md) says how it was tuned).

The *baseline* is Fleetwave's first complete version, `0270385`. On a quiet machine it takes 1.23 to 1.30 times the floor, so Fleetwave has gained only 3 to 8% on it here. The 1.77
that this page once gave came from runs in which it was short of processors ([journal](baseline.md)).

    sudo bin/fleetwave-lab rival libtorrent scenarios/nine-regions.yaml --out out/torrent --data /dev/shm

The chart is of earlier runs.

![Hosts finished over time](finished.svg)

### Everyday builds

These builds share most of their bytes with the one before, so processors and disks set the pace. [passes](passes.md)
explains what is done to each byte.

| fast-relink, on a virtual machine of its own | Target | At `9f67a15` | At `3b1dfa6` | |
|---|--:|--:|--:|---|
| `seconds` x floor | 0.75 | 1.07 (2.79) | 0.90 (0.90) | **missed** |
| CPU s/GB | 4.5 | 5.98 (10.39) | 4.59 (4.76) | **missed** |
| The agent's peak memory, MB | | 128 (130) | 127 (131) | |

Each is the median of three alternate runs, with the worst in brackets. The worst run of `9f67a15` was the machine's first, and its best took
0.97 times the floor and 5.42 s/GB. While the build moves, two stores and six hosts keep most of the 32 cores busy, so the
time follows the CPU. Reading, hashing, writing and verifying the eight copies take about 2.8 s/GB.

Scenarios that have no use for deltas, or little, were timed in the same way. The target is that none gets worse.

| Scenario | Figure | At `9f67a15` | At `4565722` | |
|---|---|--:|--:|---|
| fast-links | `staged_s` x floor | 1.41 (1.44) | 1.43 (1.50) | |
| | CPU s/GB | 7.29 (7.31) | 7.47 (7.63) | **2% worse** |
| | The agent's peak memory, MB | 124 (124) | 129 (131) | **4% worse** |
| many-files, the fresh ship | `seconds` x floor | 1.96 (2.14) | 1.59 (1.77) | 19% better |
| many-files, the edit | `seconds` x floor | 0.66 (0.67) | 0.66 (0.71) | |
| | `staged_s` x floor | 0.40 (0.41) | 0.42 (0.45) | **0.06 s worse** |
| stragglers, undisturbed | `seconds` | 25.0 (25.1) | 24.5 (24.9) | |
| stragglers, with faults | `seconds` | 24.4 (25.3) | 25.6 (25.8) | **5% worse** |
| | WAN copies | 1.22 (1.23) | 1.22 (1.22) | |
| | CPU s/GB | 35.1 (36.0) | 36.0 (36.5) | |

A change in time, CPU or memory is marked where the new median lies outside the range of the old runs. `stragglers` kept the cores 95% busy. In an earlier comparison, just after the second
encoder, fast-links took 1.54 times the floor against 1.51, and the edit was staged 0.2 s later.

| Scenario | Figure | At `9f67a15` | At `3b1dfa6` |
|---|---|--:|--:|
| lone-hosts | `staged_s` x floor | 1.15 (1.85) | 1.15 (1.16) |
| | WAN copies | 1.10 (1.18) | 1.10 (1.11) |
| | CPU s/GB | 13.2 (13.8) | 13.6 (14.3) |
| nine-regions | `staged_s` x floor | 1.20 (1.20) | 1.17 (1.18) |
| | WAN copies | 1.06 (1.06) | 1.06 (1.07) |
| | CPU s/GB | 13.4 (13.9) | 13.1 (13.4) |

In those two, the medians differ by less than the runs of `9f67a15` do. Its slow run of lone-hosts came while the machine waited more than usual
for its processors.

#### What a delta costs

CPU seconds for each GB of the build, and percent sent, at `9f67a15` and then at `05a966a`. Each is one run on a busy machine.
[deltas](deltas.md#the-second-encoder) has more programs, and the commands.

| Commits between the base and the build | 1 | 7 | 15 | 40 |
|---|--:|--:|--:|--:|
| The lab's relink of 200 MB: sent | 1.2, **1.0** | 7.6, **6.6** | 20.5, **13.5** | 87.9, **32.4** |
| encoding | 3.0, **1.7** | 10.4, **2.9** | 17.5, **2.9** | 7.6, **5.3** |
| decoding and hashing | 1.3, **1.2** | 2.1, **1.4** | 2.6, **1.5** | 1.4, **2.2** |
| Fleetwave's own binary, the median of three places in its history: sent | 0.63, **0.63** | 5.6, **5.4** | 6.3, **6.3** | 7.2, **7.1** |
| encoding | 4.3, **2.4** | 21.7, **11.3** | 27.3, **11.8** | 31.2, **13.0** |
| decoding and hashing | 1.2, **1.0** | 2.4, **2.1** | 2.5, **2.1** | 2.7, **2.1** |

#### Earlier figures

These are **single runs on a busy machine**, at a load average of 28 to 130 on 32 cores.

| many-files, `seconds` x floor | Target | Before, at `1c33a15`, on tmpfs | On tmpfs, at `d5e48af` | On ext4, at `7d50508` |
|---|--:|--:|--:|--:|
| The fresh ship | 3 | 2.35 | 1.85 | 2.24 |
| The edit of three files | 1 | 1.19 | 0.71 | 1.11, **missed** |

For an edit a host writes the manifest and the chunks that hold the changed files, and links the rest. The lab does not count those bytes.

`builder_copies` in bad-day, cut to 60 commits and 19 hosts, was 0.069. The whole scenario gives 0.053 in the simulator. The target of
0.05 is **missed**: a delta spans five or more commits, at 1.1% each.

A relink of 10 GB on ext4, at `7d50508`, in seconds. Each pass was timed on its own, in one process. In a fleet, encoding, uploading and
patching overlap, and syncing overlaps patching here too. [Large programs](#large-programs) times the whole path.

    go test ./internal/distribution/cache -run '^$' -bench Relink -benchtime 1x -relink-mb 10000

| Hash | Index the base | Encode | Upload | Patch and write | Last sync | Verify | `cp`, and its sync |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.8 | 0.4 | 6.9 | 101 MB | 22.8 | 0.01 | 0.4 | 7.2 + 3.8 |

Patching takes twice as long as a synced `cp`. Why is not known.

### Large programs

10 GB to two hosts on a real disk, at `905f227`. The target, an agent that stays within 128 MB, is met. On these links
of 10 Gbit/s a delta saves bytes but no time.

| Scenario | `seconds` | `host_copies` | The agent's peak memory, MB |
|---|--:|--:|--:|
| large-whole | 27.7 (44.5) | 1.003 (1.003) | 70 (71) |
| large-delta | 27.4 (28.7) | 0.010 (0.010) | 72 (75) |

At `77d54fe`, one run of large-delta on a quiet machine took 22.8 s from the start of hashing to the rollout's end, with the hosts on ext4
and the stores on tmpfs. The agent's peak had risen to 127 MB, so that target is now barely met. The cause was not measured.

Between two versions of a real program, the target is to send 3% of the bytes. In single runs, a Go program of 118 MB
with one line changed sent 0.80%, and libtorch_cpu.so from 2.9.0 to 2.9.1 sent 1.29%. A Go program with compressed debug
sections sends 15.8%, and `ship` warns about that. [deltas](deltas.md) has those runs and their commands.

### From merge to healthy

72 hosts at `905f227`, in seconds, with a floor of 35 s. Each scenario's three runs shared the machine. With so few
commits, p99 is the slowest commit.

| Scenario | p50 | p99 | Result |
|---|--:|--:|---|
| peak-commits | 31.7 (33.5) | 45.4 (46.9) | The target of 52.5 is met. |
| bad-commits | 33.3 (33.4) | 62.0 (64.8) | Both culprits were named each time. A bad build started on 4 hosts at most. |

`bad-day` has 400 commits, six of them bad, and canaries and reverts. These are seeds 1 to 3 at `5189706`, which ran at once on one machine. To change the seed, edit
`seed` in the file.

| bad-day, real processes | Target | Seed 1 | Seed 2 | Seed 3 | |
|---|--:|--:|--:|--:|---|
| p50, in seconds | 33 | 31.3 | 31.7 | 30.4 | met then, and [**missed** now](#what-the-fixes-since-010-cost) |
| p99 | 48 | 42.8 | **49.2** | 39.2 | met then by the median, and **missed** now |

Each run named all six culprits and no other, and let no bad build beyond the canaries. At `f6f1073` the p99s were 39.8, 44.2 and 39.6 s. Each host switched 54 to 56 times, and
`builder_copies` was 0.09 to 0.10, which **misses** 0.05. The lab needs its 32 cores for this: on machines of 8 cores, three
earlier runs had a p99 of 66 to 125 s, and one of them missed a culprit.

#### On a day of outages

`incident-day` has bad-day's fleet and 420 commits, of which three are bad. Meanwhile things that the program and its build depend on fail seven times,
and canaries' programs are killed four times. Each row is one run on real processes. Three ran at a time on 16 cores, which they kept nearly full, so the times are rough.

| Commit | Seed | Named, and reverted | Sound builds barred | p50, s | p99, s | The checker |
|---|--:|---|--:|--:|--:|---|
| `050e688` | 1 | the three bad ones | 3 | 45.0 | 179 | passed |
| | 2 | the same | 2 | 47.9 | 119 | passed |
| | 3 | the same | 1 | 42.0 | 115 | passed |
| `4565722` | 1 | the same | 1 | 50.4 | 120 | passed |
| | 2 | the same | 1 | 52.4 | 173 | passed |
| | 3 | the same | 4 | 42.9 | 119 | **failed** |

In every run each sound commit shipped with no operator, and no bad build got beyond the canaries. That meets the target. At `9f67a15`, one run reverted seven sound
commits. **Every run barred a sound build,** always while starts were failing on and off, 4 s at a time. Its commit then shipped in a later build. The
failed run was the checker's mistake, which `b02776a` mended ([journal](lab-outages.md#after-the-same-day-with-trials)).

#### With large builds, on real processes

`heavy-day` is `corvane-bad-day` with a quarter of the times and a fiftieth of the sizes. These are seeds 1 to 3 at `3b1dfa6`, one run each, on a
virtual machine of its own whose 32 cores were a third busy.

| Figure | Target | Measured | |
|---|--:|--:|---|
| p50, in seconds | 56 | 51.3 (51.6) | met, and [now only by the median](#what-the-fixes-since-010-cost) |
| p99 | 90 | 70.7 (72.0) | met then, and **missed** now |
| The slowest sound commit | | 110 (133) | |
| `store_written_copies` | 0.35 | 0.218 (0.220) | met |
| `host_written_copies`, without `host_memory_mb` | | 1.05 (1.07) | |
| `built_to_ready_s` | | 0.68 (0.69) | |
| `builder_copies` | | 0.139 (0.145) | |
| `whole_uploads` | | 0 (0) | |
| `switches_per_host` | | 29 (30) | |
| The agent's peak memory, MB | | 81 (81) | |

Each run named all six culprits and no other, let no bad build beyond the canaries, and broke no promise. `9f67a15` gave a p50 of 60 s and a p99 of
130 s, but that was **one run, on 28 shared cores of another machine**. The two commits have not run this scenario alternately.

##### With builds in memory

The same day with `host_memory_mb: 800` under `fleet`, seeds 1 to 3 at `4565722`, on a virtual machine of its own. It needs about 75 GB of memory.
It has not been run since the fixes that slowed the day without memory. Hosts now also keep a mirror of each base, and a shorter chain. By reasoning that takes `host_written_copies` to 0.69,
which misses that target. The simulator does not model the mirrors.

| Figure | Target | Measured | |
|---|--:|--:|---|
| `host_written_copies` | 0.3 | 0.158 (0.172) | met |
| `store_written_copies` | 0.35 | 0.217 (0.229) | met |
| p50, in seconds | 56 | 51.2 (52.1) | met |
| p99 | 90 | 66.5 (72.5) | met |
| The slowest sound commit | | 116 (143) | |
| `built_to_ready_s` | | 0.65 (0.70) | |
| The agent's peak memory, MB | | 105 (105) | |

Again each run named all six culprits and no other, let no bad build beyond the canaries, and broke no promise. The price is a slower reboot: 2.6 to 2.9 s from the return of power
until the program serves, at the end of the longest chain, against 0.5 s without memory ([journal](chains.md#a-reboot)).

##### Short of processors

The same day with a build of 50 MB, on six cores. The rates of all links and disks are a quarter of the file's too, so that moving and writing a build take
as long as before. Each row is one run. Three ran at a time, each confined to six cores of a machine that also did other work.

    sed 's/size_mb: 200/size_mb: 50/; s/mb_s: 160/mb_s: 40/; s/host_mbit: 400/host_mbit: 100/; s/uplink_mbit: 3200/uplink_mbit: 800/
         s/mbit: 800, rtt/mbit: 200, rtt/; s/store_mbit: 2000/store_mbit: 500/' scenarios/heavy-day.yaml > small.yaml
    sudo taskset -c 0-5 bin/fleetwave-lab run small.yaml --out out/small --data /dev/shm

| Commit | Seed | p50, s | p99, s | `built_to_ready_s` | `builder_copies` | `whole_uploads` | `host_written_copies` |
|---|--:|--:|--:|--:|--:|--:|--:|
| `9f67a15` | 1 | 62.5 | 140.2 | 8.01 | 0.150 | | |
| `abc8888` | 1 | 53.7 | 71.7 | 1.06 | 0.149 | 1 | 1.06 |
| | 2 | 53.2 | 75.8 | 0.91 | 0.141 | 0 | 1.11 |
| | 3 | 54.4 | 78.1 | 1.06 | 0.140 | 0 | 1.10 |
| The same with `host_memory_mb: 200` | 1 | 54.0 | 80.2 | 1.23 | 0.140 | 0 | 0.217 |
| | 2 | 55.1 | 87.2 | 1.30 | 0.141 | 0 | 0.183 |

Every run named all six culprits and no other, and let no bad build beyond the canaries. The target of 0.25 for `builder_copies` is met. But `9f67a15` meets it here
too. An earlier run of that commit on six cores collapsed, with 96% of each build uploaded and two culprits missed. **This workload does not bring that
collapse about,** so it shows only that the p99 has halved.

#### With large builds, simulated

The median of seeds 1 to 3, with the worst in brackets. [The measurements](measurements-at-0.2.0.md#a-day-with-bad-commits) has the command, and
[the journal](simulator.md#how-near-it-is) says how near the simulator comes to real runs.
These runs are from when hosts read a large build ahead of their wave. Now [each wave waits for that reading](rules-in-0.2.0.md#only-simulated-or-only-on-paper).

| Scenario | p50 | p99 | `switches_per_host` |
|---|--:|--:|--:|
| corvane-bad-day, at `8ab1cd0` | 224 (226) | 349 (384) | 43 (44) |
| corvane-bad-day, at `66bcbfa` | 214 (218) | 267 (283) | 44 (45) |
| The same with no bad commits | 208 (212) | 248 (253) | 46 (46) |
| The same with `start_s: 5` | 235 (236) | 306 (319) | 40 (40) |
| The same with `every: 10m` | 463 (479) | 771 (781) | 7 (7) |
| Its first 150 commits on 120,000 hosts, one seed, at `3bd6b97` | 221 | 268 | 12 |
| The same commits on 1,200 hosts | 220 | 282 | 12 |
| heavy-day, at `4565722` | 50.9 (51.7) | 65.5 (67.0) | 30 (30) |

#### With builds from your own CI

`good-day` is `bad-day` with no bad commits. In `good-day-ci` a stand-in CI makes the builds on the same eight machines, and runs
`fleetwave publish --fetch-base`. They ran alternately at `d3af7d7`, three times each, **cut from 400 commits to 50**, so p99 is the slowest commit.

| Builds from | p50 | p99 | From built to ready |
|---|--:|--:|--:|
| Fleetwave's builders | 29.1 (29.2) | 36.2 (36.4) | 0.95 (1.07) |
| CI, with `--fetch-base` | 30.1 (30.2) | 37.3 (37.4) | 2.05 (2.10) |
| CI, with no base (one run, on a busy machine) | 29.7 | 36.6 | 1.54 |

CI's p99 is 3% higher, which meets the target of 10%. The stand-in starts a job at the moment of the merge, so add your own CI's wait. For a
build of 20 MB and a store in the same region, fetching a base does not pay.

### Fronts

Requests a second from nginx to wrk, over 64 kept-alive connections on loopback. wrk and nginx have one core each.

    CORES="5 6 7" go test ./internal/host/supervisor -run '^$' -bench Throughput -benchtime 10x    # as root, with HAProxy installed

| The proxy has | Direct | `kernel` | `tcp` | `http` | HAProxy 2.6 | `http` over HAProxy |
|---|---|---|---|---|---|---|
| one core | 107,000 | 105,000 | 44,000 | 19,000 | 35,000 | 0.54 |
| one core, another run | 125,000 | 128,000 | 53,000 | 23,000 | 48,000 | 0.47 |
| two cores | 133,000 | 137,000 | 82,000 | 34,000 | 94,000 | 0.37 |

The machine was busy with other work, at a load average of about 200. These runs came before the short cut in `proxy/get.go`, whose gain has not been measured.

### Verdicts from the traffic

[The lab's page](../internal/lab/README.md#verdicts-from-the-traffic) describes the benchmark and gives its commands. Each rollout but the last row's went to 72 real hosts. None was
undecided, and every bad build was rolled back before the last wave.

| Build | Rolled back | Median requests to the new build until then | Median time |
|---|---|---|---|
| the same behaviour | 0 of 183 | | |
| 2% of requests fail | 17 of 17 | 9,600 | 10 s |
| the slowest tenth take twice as long | 17 of 17 | 9,200 | 10 s |
| 2% fail in one region | 17 of 17 | 19,300 | 16 s |
| a slow tenth in one region | 17 of 17 | 13,300 | 14 s |
| 30% fail, with two canaries and four other hosts | 20 of 20 stopped on the canaries | 1,050 | 16 s from the merge |

The machine was overloaded by other work. The rows were to have 200 and 20 rollouts, but for two of the twenty fleets the lab ran out of open
files. Before canaries and waves had one judge there were no false alarms in 200, and 81 of 81 bad builds were caught.

In a rollout to 6,000 hosts, `swell --bake 6s` had the controllers receive 303 TLS records a second, and 312 with `--traffic`. That is
one run of each. With 120,000 hosts it was 784 and **911** in a rollout, and 872 and 870 while all 50 services were rolled out, again in one run of
each. The machine was busier in the second run. The sums add no message of their own, since they travel in heartbeats, but they make those
longer, and one long message takes several records.

## Scale

Fleetwave is designed for 120,000 hosts and a program of 10 GB. No real fleet of that size has run it, so the evidence
comes in three parts:

| What was run | Hosts | What it shows |
|---|--:|---|
| [The real control plane](#the-control-plane), with stand-ins for builds and programs | 120,000 | Results stay right when the leader or every relay dies. A goal takes up to 2.1 s to spread, against a target of 1 s. |
| [The simulator](#the-whole-fleet-simulated) | 120,000 | 10 GB spreads in 1.23 times the floor, and the slowest commit is live in about 5 minutes. |
| [Everything, on separate machines](#separate-machines) | 4,032 | 200 MB spreads in 1.20 times the floor. With 1,020 hosts on 252 machines, a run with bad commits and a dead leader kept every promise. |

The *floor* is the least time that the links, or for commits the builds and bakes, allow. **Each figure was taken at the
commit named beside it, and has not been measured since.** The journal has [all the runs and their
caveats](scale-history.md).

### The control plane

    make build
    bin/fleetwave-lab swell --hosts 120000 --out out/swell --data /dev/shm      # about 10 minutes, 63 GB

Five controllers, two stores and 27 relays run as real processes on one machine of 32 cores. Each host is the agent's
control code with its own key and TLS connection, but moves no bytes and starts no program. There are 50 services, and
2,000 clients watch the status. Hosts and relays run at a lower priority than the controllers; `--plain` turns that off,
and is slower.

| 120,000 hosts: the median of three runs, and their range | Target | Now | At `11320ea`, in turn on the same machine |
|---|---|--:|--:|
| One rollout, with three bakes of 2 s | | 14.9 s (14.8-15.2) | 14.3 s (14.1-14.9) |
| All 50 services at once | | 26.2 s (25.8-26.8) | 24.3 s (22.8-24.4) |
| The goal that starts a rollout reaches 99.5% of the hosts | 1 s | **1.3 s** (1.2-1.4) | **1.2 s** (1.2-1.3) |
| The goal of the last wave reaches 99.5% of those that it adds | 1 s | **2.1 s** (2.0-2.1) | **3.1 s** (2.8-3.6), of all hosts |
| The goal of the success reaches 99.5% of the hosts | 1 s | **1.03 s** (1.00-1.04) | 0.99 s (0.97-1.03) |
| The same goals reach the 1% of hosts that run at a high priority | 1 s | 0.42 to 0.81 s | 0.43 to 0.92 s |
| Killing the leader delays a rollout by | 5 s | 4.2 s (3.9-4.5) | 3.8 s (3.4-4.2) |
| Killing every relay does | no rollback | 14.2 s (14.0-14.8) | 13.4 s (13.4-14.5) |
| Killing one relay does, in one run | no rollback | 2.0 s | |
| Freezing one relay does, in one run | no rollback | 13.8 s | |

Bold figures miss their target, mostly because 120,000 hosts wait for the same 32 cores, so the command ends with `ok: false`. With
60,000 hosts, just before `10fd5f8`, every target was met. In all three runs a success named exactly the 600 hosts that were switched
off, and with 601 off there was no success.

One run of all phases at `26040460` gave the right answers too, and missed only those three targets, with 1.1, 3.0 and 1.02 s. A minute without a leader delayed its rollout by 63.4 s.

    bin/fleetwave-lab swell --hosts 120000 --data /dev/shm --phases partition,leaderless

In one run at `79ee2e6`, cutting off the leader's region delayed a rollout by 18.9 s. It succeeded, and listed 481 hosts as missing, where 600 may be. All were
healthy on the new build soon after, and every relay heard the leader 0.6 s after the heal.

In one run at `5189706`, a minute without a leader delayed a rollout by 63.6 s. No host switched without a permit meanwhile, and the success listed 191 hosts as missing.
An earlier try had run out of open files ([journal](swell.md#watchers-without-a-leader)). Hosts move to other regions' relays in such an outage, and stay for a minute or two.

All phases ran once at `a12d05c`. The answers were right: a success named exactly the 600 hosts that were off, and with 601 there was none. Killing the leader cost 5.0 s, and killing every relay 17.2 s.
**The minute without a leader failed,** because moving hosts overloaded the machine. After a fix it passed three runs of three, with delays of 66 to 107 s ([X47](bugs/X47-hosts-keep-moving-without-a-leader.md)).
Hosts now move more often again once there has been no leader for a minute or two, and that has not been run at this size ([X143](bugs/X143-one-relay-of-a-region-has-a-leader.md#attacked)).
In six runs of each, in turn with version 0.1.0, an undisturbed rollout took 15.3 to 15.9 s, against 14.7 to 16.5 s.

A relay with many hosts makes them wait longer. From 100 hosts up to 4,000, reports slow from every 2 s to every 4 s,
and a host takes up to 19 s in place of 5 s to leave a frozen relay.

#### Sizing

| Role | Give it | Measured at or before `10fd5f8` |
|---|---|---|
| controller | 6 cores, 2 GB, 1 Gbit/s | 0.6 cores in a rollout, and a peak of 4.9 cores when every relay was killed. It stayed under 600 MB. |
| relay | 4 cores, 2 GB and 20,000 open files for 8,000 hosts; one spare in each region | 0.47 cores in a rollout, and a peak of 2.2 cores and 670 MB while all its hosts reconnected. |

The journal works out [what would break
first](scale-history.md#what-breaks-first-on-the-way-to-1000000-hosts) on the way to a million hosts.

### The whole fleet, simulated

    bin/fleetwave-lab sim scenarios/corvane.yaml --out out/corvane      # about 25 minutes on 32 cores, 33 GB

Corvane is the imaginary company for which Fleetwave is sized. The simulator runs the product's own decisions for all of
its hosts, over a model of links and disks. With one set of constants, its `staged_s` is 7% below that of real processes in
fast-links, 8% below it in fast-relink, and within 5% of it in lone-hosts, nine-regions, wide-racks, deep-regions and detour. The run
below is older than its model of socket buffers.

| One simulated run, at `b27c4d8` | Target | Simulated |
|---|---|--:|
| A new 10 GB build reaches 99.5% of the hosts | 21.6 s | 19.65 s |
| Copies sent into each region | 1.15 | 1.08 |
| The same build with 0.5% of hosts dead or slow and the leader killed, relative to the first row | 1.15 | **1.22** |
| From merge to healthy, p99 | 324 s | 299.5 s |
| From merge to healthy, p50 | | 244.7 s |

The first row had the help of [drafts](drafts.md), which have since been removed. Expect it to be about 4 s
slower now, which would miss its target. The scenario's seed is a lucky one for commits: on a smaller fleet it gives 291
s, where eleven seeds have a median of 299 s.

To fit in memory and time, this run halves the number of pieces in a build, and lets traffic between racks be up to 8 ms
late. Where both can be run, that is slower than the exact simulation.

#### A day with bad commits

    bin/fleetwave-lab sim scenarios/corvane-bad-day.yaml --seed 1 --out out/bad-day      # 8 minutes on 4 cores

This is Corvane's peak hour on a hundredth of its racks: 600 commits, of which nine are bad. The figures are **simulated**, at `66bcbfa` unless the row names a commit.
The second row came out the same at `5189706`. They are the median of seeds 1 to 3 with the worst in brackets. Every run named all its culprits and no other commit, no bad build
started beyond the canaries, and no build was uploaded whole, except for up to five a run in the first row.
**Since [the fixes after version 0.1.0](measurements-at-0.2.0.md#what-the-fixes-since-010-cost), the day misses its targets.** The other rows have not been run again.

| From merge to healthy | Target | p50, s | p99, s | `switches_per_host` |
|---|---|--:|--:|--:|
| As the file is, at `8ab1cd0` | 220 and 320 s (360) | **224 (226)** | **349 (384)** | 43 (44) |
| As the file is, before those fixes | The same | 214 (218) | 267 (283) | 44 (45) |
| With no bad commits | p99 of 270 s | 208 (212) | 248 (253) | 46 (46) |
| With `start_s: 5` | | 235 (236) | 306 (319) | 40 (40) |
| With `every: 10m` | | 463 (479) | 771 (781) | 7 (7) |
| With a wave of 1% first, at `3bd6b97` | p99 of 415 s | 273 (274) | 346 (347) | 31 |

At `3bd6b97`, which differs by two small rules, seeds 1 to 8 of the second row gave a p99 of 256 to 285 s. A store wrote 0.23 of each build, and a host 1.0 of each that
it ran, or 0.17 with `host_memory_mb: 40000`. Before deltas were encoded once and stores kept them as they came, the same day had a p50 of 257 s (260) and a p99 of
481 s (601), with 169 whole uploads. [after-a-culprit](after-a-culprit.md) has what each change was worth.

No design can do better than 234 s, which a commit needs if it just misses a train. The slowest commit of all takes 440 to 528 s at `8ab1cd0`, and took 445 to 556 s before. It conflicts with a culprit and
is reverted with it, and its author lands it again five minutes later.

    GOMEMLIMIT=18GiB bin/fleetwave-lab sim scenarios/corvane-whole-fleet.yaml --out out/whole      # 40 minutes on 8 cores

That is the first 150 commits on all 120,000 hosts, of which 0.5% are dead or slow. Each row is one run of the same commits, with the same share of such hosts, at
`3bd6b97`. All named their three culprits and no other.

| Hosts | Pieces in a build | p50, s | p99, s | `switches_per_host` |
|--:|--:|--:|--:|--:|
| 120,000 | 64 | 221 | 268 | 12 |
| 1,200 | 64 | 220 | 282 | 12 |
| 1,200 | 192 | 214 | 263 | 12 |

The whole fleet's p99 is within 5% of either, where the target is 10%. Its coarse pieces cost about 6 s.

### Separate machines

Each machine is a rack of 16 complete hosts, in one of four regions. Hosts have links of 20 Mbit/s, and regions are 80
ms apart. The build is 200 MB, so the floor is 80 s. Each row is one run.

| Machines | Hosts | Commit | Until 99.5% hold the build | x floor | WAN copies |
|--:|--:|---|--:|--:|--:|
| 8 | 128 | `c2079cc` | 88.4 and 88.7 s | 1.10, 1.11 | 1.09 |
| 16 | 256 | `10fd5f8` | 88.1 and 89.0 s | 1.10, 1.11 | 1.10 |
| 32 | 512 | `da25a9a` | 89.6 and 89.4 s | 1.12, 1.12 | 1.10 |
| 64 | 1,024 | `52c7279` | 90.3 and 90.4 s | 1.13, 1.13 | 1.11 |
| 252 | 4,032 | `67b400f` | 96.0 s | 1.20 | 1.18 |

From 256 hosts to 4,032 the time grows by 7 to 9%, against a target of at most 15%. The run on 252 machines was stopped
after the first of its two builds, before the check that every host ends on its goal, so its result is `ok=false`.

Six hosts of 8 cores each, whose network gave plain TCP 1.0 to 1.3 Gbit/s, took 18.0 s (at worst 18.7) for a whole `ship` of
2 GB at `7483a0c`, and 16.2 s (16.9) at `11320ea`. No faster separate machines have been tried.

`lone-hosts` with 17 racks in each region ran on 51 machines of 2 cores at `7483a0c`, at 100 Mbit/s. Its three ships took
1.18, 1.13 and 1.14 times the floor, with 1.09 to 1.10 WAN copies, and the checker found no broken promise.

`scenarios/machines-faults.yaml` ran on 32 machines at `7cd2212`, with power cuts, partitions, wrong clocks and a wiped
leader. All six rollouts ended as expected, and the checker found no broken promise. Of 2 million requests to the
programs, none failed except where a fault or a bad build excuses it.

#### Ships, commits and a dead leader in one run

`scenarios/machines-day.yaml` has a ship, commits of which three are bad, and another ship, during which the leader's machine is killed for 20 s. It has 12 canaries
and four builders. It ran once on 252 machines of one core, at `860f114`: 1,008 hosts in four regions that are 80 ms apart, 50 MB and 24 commits.

| 1,020 hosts on 252 machines | |
|---|---|
| The first ship, until 99.5% hold the build | 24.9 s, or 1.24 times the floor, with 1.16 copies into each region |
| From merge to healthy, with a floor of 25 s | p50 43.5 s, p99 59.1 s |
| The three bad commits | All were reverted, and no others. None ran beyond the canaries. |
| The second ship, with the leader killed 6 s into it | 24.8 s again. It succeeded, and named the four hosts of the dead machine as missing. They had the build 19 s later. |
| The checker, with the last look at every host | No broken promise. Of 2.7 million requests 228 failed, each on a host that had been killed or on a canary with a bad build. |

#### 10 GB, and a relink of it

This needs no lab. Each fleet had 16 hosts on machines of their own, in two regions 80 ms apart, and two stores of 4 cores. The
shipper had 8 cores. Every machine had 4 GiB of memory for each core, and links of about 1 Gbit/s that used its own processors. The program and
its relink are the lab's, so they are synthetic. There was one wave.

    fleetwave ship first --service search
    fleetwave ship second --service search --base first

| Seconds since `ship` began, at `de8459a`, in one run | Hosts of 1 core: first | relink | Hosts of 4 cores: first | relink |
|---|--:|--:|--:|--:|
| The shipper has hashed the build, and the base | 1.1 | 6.9 | 1.1 | 4.5 |
| It has encoded and uploaded it, and the first store has it | 60.2 | 10.9 | 112.5 | 8.7 |
| The second store has it | 60.5 | 14.3 | 112.7 | 9.2 |
| The swarm has brought it to the median host, and to the last | 132, 152 | 47.6, 56.7 | 113, 114 | 26.1, 32.8 |
| Seconds that a host then took to verify it: the median, and the longest | 8.7, 10.9 | 6.3, 11.6 | 1.5, 2.6 | 0.5, 1.0 |
| Seconds that its program took to start | 0.1 | 0.1 | 0.1 | 0.1 at most |
| The last host serves it | 162.2 | 68.3 | 116.9 | 33.3 |
| The relink over the first ship, with a target of 0.33 | | **0.42** | | 0.28 |

Encoding, uploading and the swarm overlap, so the first two have one row. The relink uploaded 93 MB, and each host received 0.94% of the build.
Afterwards every host's program read its whole payload, and found it right.

**Hosts of one core miss the target, and their processor is the bottleneck.** A relink spares the network, but a host still reads its
base, patches, hashes and writes 10 GB, and then reads them back from a disk, since they do not fit in its memory. That is 28 to 54 s of CPU, about two
thirds of it in the kernel. **Hosts of four cores meet it only because their first ship was slow:** that upload ran at 90 MB/s, and the other
fleet's at 170. Their relink waits for the kernel to write one file ([journal](separate-machines.md#a-relink-of-10-gb)).

## Targets that are missed

With `--build-memory`, a host that reboots decodes up to five sets of deltas first, and fewer of a large build. That should take at most 15 s, but on slow or throttled cores it
can exceed P8's 30 s. The figure is extrapolated from 600 MB ([journal](chains.md#a-reboot)).
Such a host also writes every base twice, and every fourth build whole. By reasoning that makes about 0.69 copies of a build for each switch, where the target is 0.3.

[The measurements](measurements-at-0.2.0.md) and [the measurements](measurements-at-0.2.0.md) have these measurements and the commits at which they were
taken. The *floor* is the least time that the links allow.

| Target | What was measured | Why |
|---|---|---|
| A goal reaches 99.5% of 120,000 hosts within 1 s | 0.9 to 2.3 s. It was met with 60,000 hosts. | All the hosts and relays shared one machine's 32 cores. |
| A build spreads within 1.10 times the floor | 1.16 to 1.20 on one machine, 1.10 to 1.20 on separate ones, and 1.3 to 1.4 on a very uneven fleet. | Most of a second passes outside the transfer, and hosts need a backlog of pieces to keep each other busy. |
| nine-regions within 1.14 times the floor, 1.05 WAN copies and 9 CPU s/GB; fast-links within 6 CPU s/GB | 1.19, 1.06 and 13.9; 7.5. libtorrent has used 10.5 to 14.6 in nine-regions, without TLS. | Every host must send as much as it receives, announcements are 2% of the WAN's bytes, and waking threads costs more than hashing ([fast-links](fast-links.md)). |
| Stores send 2.3 copies of a build at most | 2.24 in nine-regions (2.32 at worst), but 2.47 in deep-regions, and 2.4 to 2.7 on up to 64 separate machines. | The first store feeds its own region, and also sends the first copy to the others. |
| A relink of 4 GB is live within 0.75 times the floor at 5 Gbit/s, for 4.5 CPU s/GB | 0.90 times the floor (0.90 at worst), for 4.6 s/GB (4.8). See [everyday builds](measurements-at-0.2.0.md#everyday-builds). | Processors: every host and store hashes, writes and reads back all 4 GB, and in the lab they share one machine. The lab's shipper has no base, so it uploads them all. |
| On separate machines, a relink of 10 GB takes a third of the first ship's time | 0.42 on hosts of one core. 0.28 on hosts of four, whose first ship was slow. One run of each. | Every host reads, hashes, writes and reads back all 10 GB ([the measurements](measurements-at-0.2.0.md#10-gb-and-a-relink-of-it)). |
| Cheaper relinks make no other scenario worse | With faults, `stragglers` takes 5% longer than at `9f67a15`. fast-links uses 2% more CPU, and an edit in many-files is staged 0.06 s later. See [everyday builds](measurements-at-0.2.0.md#everyday-builds). | Not known. Each is the median of three runs, and `stragglers` keeps the machine 95% busy. |
| The one judge is smaller than the code that it replaced | `control/state` and `control/rollout` have 11,437 lines without their tests, and had 9,451. | Trials, incidents, builds from CI and pull requests cost more than the merged copies saved ([journal](one-judge.md)). |
| `bad-day` has a p50 of 33 s and a p99 of 48 s at most | 34.1 and 78.9 s, and every run missed both. One run of three left one of the six culprits unreverted. | By reasoning, [the fixes since version 0.1.0](measurements-at-0.2.0.md#what-the-fixes-since-010-cost) take longer to fail a build and to convict a commit. That version met both. |
| `heavy-day` has a p50 of 56 s and a p99 of 90 s at most | 55.7 s, but 57.6 s in one run of three. Every run missed the p99, with 99 to 101 s. | The same. |
| `corvane-bad-day`, simulated, has a p50 of 220 s and a p99 of 320 s, or 360 s at worst | 225 and 355 s, and 386 s at worst. | The same. |
| A builder uploads 5% of a relinked build on a bad day | 14% in `heavy-day` on real processes. Simulated, 9% in `bad-day` and 15% in `corvane-bad-day`. | The base is the build that hosts hold, which at Corvane's rate is 9 to 23 commits old. |
| Verdicts from the traffic cost the controllers no more messages | 16% more TLS records in one rollout to 120,000 hosts, and no more in another. | Not known. Messages were not counted, and longer ones take more records. |
| The `http` front serves half as many requests as HAProxy | 0.47 to 0.54 on one core, and 0.37 on two, on a busy machine. | The rest of the time goes to `net/http` and to system calls. |
| A small change is live within half the floor | Missed in one run of three: 0.48, 0.495 and 0.53. | One machine patches, hashes and writes for 144 hosts. |
| With slow hosts, 1.25 copies at most enter each region | Missed in one run of six, with 1.26. The latest three had 1.22. | Not known. It is as high without the faults, and the machine is 95% busy. |
| On 120,000 simulated hosts, a manual `ship` of 10 GB spreads within 21.6 s | 19.65 s with an optimisation that has since been removed. Probably about 4 s more now. | No byte moves until `ship` has hashed the whole build. |
| On 120,000 simulated hosts, faults make spreading a build at most 1.15 times slower | 1.22 times. | The measurement waits for the very last healthy host, and a few are 3 s late. |
