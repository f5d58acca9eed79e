# Scale, as measured before the restructuring

This is the full record of the measurements that were made before the [restructuring](restructuring.md). "Now" and "this
version" mean the commits that it names. [The measurements](measurements-at-0.2.0.md) has the latest figure of each kind.

## The control plane under a large fleet

**In short.** On one 32-core machine, rollouts to 120,000 hosts succeed through the loss of the leader, of a relay and of
every relay. A success names exactly the 600 hosts that are off, and with 601 off there is none. One target is missed: a
goal takes 1.0 to 3.8 s to reach 99.5% of them, where the aim is 1 s. Most of that is 120,000 hosts waiting for the same
32 cores. At 60,000 every target is met. The leader uses about half a core in a rollout.

    make build
    bin/fleetwave-lab swell --hosts 120000 --out out/swell --data /dev/shm      # 5 minutes, 63 GB

These figures are **real**, with stand-ins for payload and program. Five controllers, two stores and the relays are the
product's own processes. Each host is the agent's control code, with a key that it enrolled and its own TLS connection,
8,000 to a process, and checks every signature itself. A build "arrives" in 1 to 2 s and "starts" in 0.1 s, so the bursts
are sharper than in life. One service runs on every host and 49 on a share each, in waves of 1, 10 and 100% with 2 s bakes.
2,000 watchers each follow a stream and ask once a second. Every connection to a controller or store has an 80 ms round
trip, even within a region; a host's to a relay has none, even across regions. No link is limited, and the log is on tmpfs.

Three things make up for sharing a machine. Relays and hosts run at a lower priority than the controllers, do not interrupt
each other, and a relay has 2 or 3 threads, which may understate its peaks. The hosts' processes use huge pages, and collect
their garbage between phases. And one host in a hundred is a *scout*, in a process that goes before even its relay: the same busy
relays serve it, so it shows, at best, when a host with its own processor has a goal. `--plain` does without the first two.

The machine was a virtual one (AMD EPYC) that ran nothing else. Bold is a missed target. The last column spans three runs:
at 9232c43, which was the slowest in most rows, just before 10fd5f8, and at it. The 60,000 ran with the second, and the
12,000 with the third.

| | Target | 12,000 | 60,000 | 120,000 |
|---|---|--:|--:|--:|
| Relays | | 18 | 18 | 27 |
| Enrolling every host, s | minutes | 25 | 36 | 66-78 |
| All 50 services at once, s | | 11 | 15 | 28-30 |
| One rollout to every host, s | | 9.0 | 10.8 | 15.0-16.4 |
| To 99.5% of all hosts, s: the goal that starts it | 1 | 0.28 | 0.71 | **1.3-1.8** |
| The goal of the last wave | 1 | 0.28 | 0.95 | **3.0-3.8** |
| The goal of the success | 1 | 0.23 | 0.64 | **1.04-1.8** |
| Those three to 99.5% of the scouts | 1 | 0.18-0.20 | 0.31-0.52 | 0.40-0.99, and once **1.07** |
| An early wave's goal to 99.5% of the hosts that it adds | 1 | 0.15 | 0.16-0.24 | 0.19-0.63 |
| From the last wave's opening until 99.5% have switched, s | | 0.6 | 1.7 | 5.2-6.2 |
| Their reports to the leader, s more | 1 | 0.05 | 0.09 | 0.08 |
| Gathering the proofs, s | | 0.19 | 0.49 | 0.9-1.2 |
| Log entries for a rollout | flat | 11 | 11 | 12 |
| TLS records a second into controllers: idle, in a rollout | by relays | 200, 430 | 200, 517 | 290, 1,225-1,238 |
| Hosts off: all named by a success; no success | 0.5% | 60; 61 | 300; 301 | 600; 601 |
| Leader killed: the rollout is longer by, s | 5 | 3.4 | 3.6 | 3.5-4.7 |
| One relay killed: longer by, s | no rollback | 0.5 | 1.8 | 1.4-1.9 |
| Every relay killed: longer by, s | no rollback | 1.9 | 6.9 | 14-18 |
| Slowest 1% of status requests in a rollout, ms | | 23 | 77 | 112-157 |
| With the leader killed; with a relay killed | | 19; 20 | 55; 70 | 95-131; 138-172 |
| With every relay killed | | 1,563 | 1,654 | 3,396-3,486 |
| Busiest controller in a rollout: mean cores, MB | | 0.18, 87 | 0.24, 189 | 0.59, 319 |
| With every relay killed: mean cores, peak cores, MB | | 0.7, 3.7, 279 | 0.7, 3.2, 398 | 1.1, 4.9, 540 |
| Busiest relay in a rollout: mean cores, MB | | 0.12, 120 | 0.22, 363 | 0.27, 607 |
| With every relay killed: mean cores, peak cores, MB | | 0.23, 1.1, 165 | 0.47, 1.7, 535 | 0.43, 1.4, 713 |
| All hosts together in a rollout: mean cores | | 1.8 | 6.4 | 10.8 |

Cores and MB at 120,000 are the highest of the three runs. The code before this work (8e62585, whose lab was as `--plain` is), run
straight after the third, rolled a sound build back at its deadline while it started the 50 services. [journal/swell.md](swell.md)
says what changed.

On the final code (aecaa94) there was one run of each kind at 120,000. Both gave right answers in every phase, and both end
with `ok: false` for the goals' time alone.

| Seconds | Goals to all: start, last wave, success | To the scouts | Second wave | Longer with the leader, a relay, every relay killed |
|---|--:|--:|--:|--:|
| As above | **1.3, 2.9,** 1.0 | 0.44-0.66 | 0.37 | 4.3, 2.7, 14 |
| `--plain` | **2.3, 3.5, 1.2** | 0.39-0.82 | **1.7** | 0.2 (its next wave was 3.2 late), 4.5, 14 |

- **A goal** is timed from the leader's stamp, made before it commits, until the host has checked it and saved it. An
  early wave's goal is sent only to the hosts that it adds, since to the others it says nothing new. Checking a signature
  took about 0.1 ms here, so 120,000 checks are 0.4 s of the whole machine. They are the largest part of the miss, but do
  not alone rule out 1 s. In the last wave the first hosts are already asking for permits and starting while the rest wait
  for a core.
- **The twelfth log entry** goes by time, not hosts: the log is never left still for 4.5 s in these rollouts, and the last
  wave takes longer.
- **Slow hosts are named too.** A success is decided at 99.5%. In the rollouts with a fault at 120,000 it listed 59 to 600
  hosts that had switched or answered too late, and all then followed. At 60,000 it listed none.
- **Hosts in a large fan-in wait longer.** A relay's *fan-in* is the number of its hosts. From 100 up to 4,000, reports slow from every 2 s
  to every 4, and count for 12 s in place of 6. A host in a large fan-in takes up to 19 s to leave a relay that has frozen,
  where one in a small fan-in takes 5. A frozen relay has not been tried at this size.

### Sizing

| Role | Give it | Because |
|---|---|---|
| controller | 6 cores, 2 GB, 1 Gbit/s | It peaked at 4.3 cores while 120,000 hosts enrolled, and at 4.9 when every relay was killed and watchers came to it. It stayed under 600 MB. Each relay sends it up to 10 Mbit/s during a wave. |
| relay | 4 cores, 2 GB and 20,000 open files for 8,000 hosts; one spare in each region | With 8,000 hosts (`--hosts 72000 --relays 9`) one took 0.24 cores idle, 0.47 in a rollout, and 0.87 while all reconnected, with a peak of 2.2 and 670 MB. Goals reached the scouts in 0.34 to 0.53 s. |

### What breaks first on the way to 1,000,000 hosts

This is arithmetic, not measurement.

1. **An early wave's goal carries its wave.** The set takes a bit for each host, 15 KB at 120,000 and 125 KB at a million,
   and each host in the wave gets it. For a wave of 10% that is 100 MB from a relay of 8,000, or 0.8 s at 1 Gbit/s; for
   one of 50% it is 4 s. The cure is to sign one set for each region.
2. **The directory.** A relay that starts is sent every host, and so is a snapshot: over 100 MB each. It tries every
   service's selector on all of them. When all 135 relays restart, the leader sends 14 GB.
3. **Summaries.** 135 relays at their cap send the leader 1.35 Gbit/s, and merging one costs 0.5 ms at 120,000 (`go test
   ./internal/control/rollout -bench Summary`) and grows with the fleet. The leader skips those that it has no time for. Numbering
   hosts by region would shrink both; beyond that, a relay of relays for each region.
4. **Layouts.** A relay lays out its own region and the others' gateways in 0.13 s at 120,000 (`go test ./internal/relay/aggregate
   -bench Plan`), so about 1 s at a million. It hears of absent hosts every 5 s at 120,000, and would every 40 s.

## The bytes and the trains of 120,000 hosts

**In short.** In the simulator `corvane.yaml` runs whole, with all 120,000 hosts, and every step succeeds. The cold push
takes 1.23 x its floor, and the slowest commits 1.11 x theirs. One target is missed: the faulted push takes 1.22 x the cold one.

**Every figure in this section is simulated**, but for the column that says "real". The deciding code is the product's:
`state`, `rollout`, `aggregate`, `reconcile` and `swarm`. The rest is a model, with one set of constants for every scenario.

    bin/fleetwave-lab sim scenarios/nine-regions.yaml --out out/sim

| | staged_s, simulated | real | WAN copies, simulated | real |
|---|--:|--:|--:|--:|
| nine-regions | 18.24 | 18.91 | 1.05 | 1.06 |
| wide-racks | 18.22 | 19.01 | 1.05 | 1.07 |
| deep-regions | 18.53 | 19.22 | 1.04 | 1.06 |
| detour | 18.53 | 18.55 | 1.05 | 1.06 |

Simulated at b27c4d8. The real runs are medians of three on a quiet machine at b1e75f1 ([PERFORMANCE.md](performance-history.md)).
The simulator is up to 4% faster.
The model charges almost nothing for CPU, so it does not predict a run that is short of it. Nothing real has checked it at 5 Gbit/s.

### Corvane

    bin/fleetwave-lab sim scenarios/corvane.yaml --out out/corvane

| One run, at b27c4d8 | Target | Simulated |
|---|---|--:|
| Cold push, staged_s | 21.6 (1.35 x) | 19.65 (1.23 x) |
| Its WAN copies | 1.15 | 1.08 |
| With 0.5% dead or slow and the leader killed: staged_s, over the cold push's | 1.15 | **1.22** (24.02 / 19.65) |
| The same for `seconds` | 1.15 | **1.16** (29.38 / 25.24) |
| Commits, p99 in s, with those hosts still dead or slow | 324 (1.2 x); 300 the aim | 299.5 (1.11 x) |
| Commits, p50 in s | | 244.7 |

That took 430 core-minutes and 33 GB, and wrote a history of 1.1 GB. A second run, at 44a9345, gave the same figures in
**23 minutes** on 32 cores, which it shared with eight other labs for half of that time. The first got 13 cores, and took 33.

**The reduction.** Every host is there. A build has 4,791 pieces in place of 9,537, and a delta 95. What enters or leaves a
rack may be up to 8 ms late, so that racks can run side by side. A file with more pushes gets fewer pieces, and the result's
notes say how many. Up to 5,000 hosts and 15 million transfers of a piece, nothing is reduced. Where both can be run, the
reduction errs on the slow side:

    scripts/shrink.sh 60 pushes > s.yaml            # 51 racks; 30 gives 100, and "10 cold" 300
    bin/fleetwave-lab sim s.yaml --out out/exact --lag 0s --pieces 9537
    bin/fleetwave-lab sim s.yaml --out out/reduced --lag 8ms --pieces 4791

| staged_s, one run each | Commit | Cold: exact | reduced | Faulted: exact | reduced |
|---|---|--:|--:|--:|--:|
| `machines-252.yaml`, with `--pieces 763` | b27c4d8 | 89.91 | 96.64 | | |
| 51 racks, 2,040 hosts | b27c4d8 | 18.73 | 19.49 | 19.46 | 21.89 |
| 100 racks | c0cfe16 | 18.86 | 19.56 | 22.24 | 22.25 |
| 100 racks | b27c4d8 | 18.90 | 19.40 | 22.48 | 22.55 |
| 300 racks, 12,000 hosts | c2079cc | 19.13 | 19.53 | | |

**The cold push.** These figures were taken with [drafts](drafts.md), since removed, which hid about 4 s of
the 5 s in which the shipper reads the build. After that reading
the WAN's windows open, and the pieces pass gateways and rack gateways. A host's link is full from then on, so that lag is never made
up. It hardly grows with the fleet. au-east, behind its thin links, ends last, by half a second.

**The faulted push.** With exactly 0.5% struck, it waits for the very last healthy host. The median host is 0.5 to 1 s later
than in the cold push, and 99% of each region are done within 20.9 s. A few take 3 s more, and why is not known. The reduction
adds to that tail, but exact runs have it too. After the faults were undone, the last host took about two minutes to reach its goal.

**Commits.** The slowest commit waits for one build and two rollouts. Beyond their bakes, that is 5 s to cut the build,
8 s to store it while hosts fetch it, any wait for a builder, and what is left of a first wave's reading of it (P2). Other
waves read during the bake before. The file's seed is a lucky one: on a hundredth of the racks it gives 291 s, where eleven
seeds have a median of 299 and a worst of 311. So the target is met, and the aim about half the time.
[slowest-commit](slowest-commit.md) and [trains](trains.md) have what was tried.

### What the model simplifies

- **Links** are queues, with a sketch of TCP whose socket buffers are unlimited. Linux's default of 4 MB would hold a
  connection to 400 Mbit/s at 80 ms. A partition cuts both ways. Goals, permits and reports have a delay and no size.
- **Disks** are a queue of writes at `disk_mb_s`. Cutting and verifying read at that rate with nothing cached, and serving
  reads nothing. A power loss is a kill.
- **CPU** is three rates, each from a journal entry: hashing, a store's upload and its encoding.
- **Deltas** are the rewritten bytes and 0.06%. No chunk is copied locally, and a `file` counts as random bytes.
- **Raft** is a round trip to a majority, and an election of 1.2 s. A deposed leader knows it at once. `explore` is harsher.
- **Programs** start in 50 ms. There are no readers, writers or counted probes, and `check` can judge only P2 and P3.
- **Refused by name:** `clock_skew`, `old_disk`, `disk_full`, `corrupt`, wiping a controller, and `slow`, `slow_disk` or `lie`
  on anything but hosts and stores.

## Real, separate machines

**In short.** On 8 to 64 machines, up to 1,024 hosts staged 200 MB in 1.10 to 1.13 x the floor. On 252 machines, 4,032 hosts
took 1.20. From 256 hosts to 4,032 the time grew by 7 to 9%, where the target is at most 15%. **That rests on one ship, in a
run that was stopped early.** On up to 32 machines, five runs of power cuts, splits, lost controllers and wrong clocks broke
no promise.

Each machine is a rack of 16 full hosts, in one of four regions. Hosts have 20 Mbit/s, and racks and stores 40. Each pair
of regions has 20 Mbit/s and an 80 ms round trip. The machines were virtual, with real disks and 3 cores. In all but the
runs on 64 and 252, the stores and two of the controllers had 4. Their network ran through tunnels on those cores, and their
processors could differ by up to a factor of 2. The floor is 80 s. Each row is one run, of two ships, but one on 252.

| Machines | Hosts | Commit | **Real** `staged_s` | Over floor | WAN copies | CPU: median, busiest | **Simulated**, over floor |
|--:|--:|---|--:|--:|--:|--:|--:|
| 8 | 128 | c2079cc | 88.4, 88.7 | 1.10, 1.11 | 1.09 | 54%, 63% | 1.07, 1.07 |
| 16 | 256 | c2079cc | 89.6, 88.9 | 1.12, 1.11 | 1.09 | 47%, 62% | |
| 16 | 256 | 10fd5f8 | 88.1, 89.0 | 1.10, 1.11 | 1.10 | 46%, 59% | 1.08, 1.08 |
| 32 | 512 | da25a9a | 89.6, 89.4 | 1.12, 1.12 | 1.10 | 55%, 80% | 1.08, 1.09 |
| 64 | 1,024 | 52c7279 | 90.3, 90.4 | 1.13, 1.13 | 1.11 | 48%, 82% | 1.09, 1.12 |
| 252 | 4,032 | 67b400f | 96.0 | 1.20 | 1.18 | 46%, 92% | 1.12, 1.16 |
| 16, as 64 racks of 4 | 256 | 10fd5f8 | 90.8, 90.5 | 1.13, 1.13 | 1.10 | 53%, 65% | 1.09, 1.10 |

The simulated figures are of 10fd5f8, with every host, and are 1 to 4% better than the real ones (7% on 252). Before regions had gateway groups, 16 machines took 1.22 in two real runs, and the simulator gave 1.18, 1.25 and 1.36 for 16, 64 and 252
([swarm-depth](swarm-depth.md)).

Up to 64 machines, a rack took in 1.07 to 1.08 copies and a host 1.02, and the stores sent 2.4 to 2.7. None of 5 million requests to the
programs failed. On 64 machines the first ship succeeded without 3 hosts, which it named, and the second with all of them.
Of the 9.5 s over the floor on 32 machines, about 4 go before the first bytes flow freely in a far region, and 3.5 to
headers and to links that are not quite full. The last hosts end 1.5 s after the median one.

On 252 machines the ship succeeded without 10 hosts of two racks, which it named. They too had the build by 96.3 s. The first
host had it at 88.7 s and the median one at 94.0. A rack took in 1.07 copies, a host 1.02 and the worst region 1.22, and the
stores sent 1.55. None of 5.3 million requests failed. In mid-transfer the median machine was 69% busy, measured from outside.
The time with the machines ran out, so the driver was stopped before the second ship and before its last look at the fleet.
Its result is therefore `ok=false`, with two violations: that the run was cut short, and that P10 has no last reading. So it
was not checked that every host ended on its goal. The checker found nothing else in 243 calls and 8,064 starts of programs.

The lab has also run 252 shares, of one host each, on 16 machines. Racks so small are slow: 40 MB took 2.3 and 2.1 x the floor.

### Faults

`scenarios/machines-faults.yaml` has six rollouts of 50 MB in three waves, one of them bad, and then an operator's
rollback, with readers and writers throughout. Each run had these faults, all inside rollouts:

- Power cuts on eight or nine machines: all three controllers at once, each store, and others. A cut dropped unsynced
  writes and killed a whole machine, its 16 hosts included, but did not restart its kernel.
- One region split from three for 20 s, and two from two for 25 s.
- Real clocks set wrong by up to 3 h, for about 100 to 160 s: every controller's and, but for the run on 8, a store's and a rack's.
- A controller that came back empty: its machine was destroyed and replaced, or its disk was wiped.

| **Real**, one run each | 50ef30f | 4775011 | c2079cc | 69e1586 | 7cd2212 |
|---|--:|--:|--:|--:|--:|
| Machines | 16, of 1 core | 16 | 8 | 16 | 32 |
| The empty controller | follower, replaced | leader, wiped | follower, wiped | follower, replaced | leader, wiped |
| Rollouts that ended as expected | 6 of 6 | 6 of 6 | 6 of 6 | 6 of 6 | 6 of 6 |
| Checked: calls, starts of programs | 1,861, 1,972 | 1,464, 1,946 | 1,331, 1,050 | 1,439, 1,970 | 1,354, 3,823 |
| Violations | 0 | 0 | 0 | 0 | 0 |
| Requests | 1,701,146 | 1,133,583 | 531,335 | 1,127,479 | 2,067,793 |
| Those that failed with no excuse | 0 | 0 | 0 | 0 | 0 |
| From power coming back until a host serves, s | 10 to 29 | 1.1 to 5.3 | 0.9 to 3.9 | 0.5 to 3.7 | 0.8 to 3.2 |
| `rollback_s` of the bad build, during a split | | | 2.3 | 2.5 | 2.5 |
| `rollback_s` of the operator's order | 4.0 | 1.1 | 0.8 | 1.0 | 1.1 |

With one core the machines were full, so those times are the CPU's. Nobody looked at the stores' disks, so P7 was checked
only against what the API said.
