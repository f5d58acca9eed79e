# The simulator

120,000 hosts and 10 GB are a billion transfers of a piece, and each cost 23 µs or more in the swarm's own code and the
model. The problem was to do less than that without flattering. [scale-history](scale-history.md) has the results, the
check of today's reduction, and the simplifications. **Every figure here is simulated**, and is one run. Costs are from
a busy machine.

A model of flows would be fast, but it would not run the code that picks pieces, and that is the code in doubt. Fewer racks
would model away depth. That leaves fewer hosts in a rack, larger pieces, and more cores.

## First: small racks and coarse pieces

Each rack kept 8 of its hosts, pieces were six times as large, and regions ran side by side, 40 ms at a time.

    scripts/shrink.sh 60 pushes > s.yaml        # 51 racks; "10 cold" has 300
    bin/fleetwave-lab sim s.yaml --out out --rack-hosts 8 --pieces 1536

| Racks | Hosts in each | Pieces | Cold staged_s | WAN copies | Faulted staged_s | WAN copies |
|--:|--:|--:|--:|--:|--:|--:|
| 51 | 40 | 9,537 (exact) | 24.98 | 1.04 | 24.28 | 1.02 |
| 51 | 8 | 9,537 | 23.48 | 1.05 | 23.91 | 1.03 |
| 51 | 8 | 1,536 | 25.93 | 1.10 | 24.97 | 1.04 |
| 300 | 8 | 9,537 | 24.08 | 1.04 | | |
| 300 | 8 | 1,536 | 26.68 | 1.13 | | |

At 00e70f3. Two errors happened to cancel. On `machines-252.yaml`, whose pieces were real, they did not, and it
flattered by 13%.

**Why small racks flattered.** I guessed that it was the extra hops in a rack of over ten, which is not fully joined. But
the cost came with the first hosts that are not rack gateways:

| `machines-64.yaml --rack-hosts` | 8 | 10 | 12 | 16 (all) |
|---|--:|--:|--:|--:|
| staged_s at 02380f0 | 90.6 | 95.8 | 97.5 | 100.2 |
| At c2079cc, with [gateway groups](swarm-depth.md) | 87.7 | 87.2 | 87.1 | 87.9 |

So they hid a real fault of the swarm, one that needs such hosts. With that mended they agree here, and on 252 racks
(89.3 both). But they could hide the next, so every host is now kept, up to the 160,000 that memory allows.

## Now: a clock for each rack

The largest region has a fifth of the hosts, so five cores helped. Racks are 120 µs apart, too near to run side by side
exactly. So they run 8 ms at a time, and what one sends another waits for the end of that round. A request waits 50 ms in a
queue anyway. Events are ordered by time, sender and number, so a run is the same on any number of cores. With that, and
with messages that are used again and not allocated, a transfer costs about 14 µs at 2,000 hosts and at 24,000.

| 51 racks of 40, at c2079cc | Cold staged_s | Faulted | Core-seconds |
|---|--:|--:|--:|
| Exact | 19.01 | 19.96 | 630 |
| `--lag 8ms` | 19.31 | 20.57 | 696 |
| `--pieces 4791` | 19.32 | 22.52 | 322 |
| Both (kept) | 19.48 | 21.83 | 311 |
| The same with 4 ms | 19.35 | 22.97 | 406 |

Pieces of twice the size cost little, where six times cost 2.5 s: a host's queue is 14 pieces or 50 ms, and up to twice,
the 50 ms rule. The faulted figure is the last healthy host's, and moves by a second or two with any change. Real pieces
would take about 800 core-minutes for Corvane, too near the half hour. Far fewer save little, since TCP's windows cut
them up again: 256 cost a third as much as 4,791. Deltas need few: 30 commits had a p99 of 311.7 s with 192, 312.1 with
64, and 330.3 with 32.

**Tried and removed.** Waking each host only every 8 ms cost 3 s on a push, and saved next to nothing. Reading a round's
segments ahead, to overlap the cache misses, saved 2%. Huge pages saved nothing at 24,000 hosts.

**A race of my own.** A store's second hop is on a rack's clock, and from there I woke its socket. The figures looked
right. A test that compares one core with four found it.

## Wrong turns

**A piece as one lump.** At first a large piece crossed each link whole, and requests queued behind it. Some hosts ran at
half speed, and I began to look for the bug in the swarm. Two regions of three racks took 20.1 s, and with segments of
128 KiB or 32 KiB, 17.3 and 17.4 s. Linux queues only a burst for each socket. Now the front of a long segment moves on while
the rest follows, and short messages get in between: 17.2 s, at the lumps' price.

**One event for a batch of notes** saved only 15%, and was removed. The time goes on cache misses in each host's own state.

**Sharing the drivers with `explore`.** Those are built round random delays, stolen relays and a judge that sees
everything at once. None of that survives running regions side by side, so the simulator got its own. That was [later
reversed](one-simulator.md).

## What it found

**Gateways imported what the region already had.** WAN copies grew with the fleet: 1.10 at 51 racks, 1.13 at 300 and 1.25 at
3,000. Counting the reasons showed that nine in ten duplicates were pieces held or claimed by a gateway that the importer
had come to distrust, only because it was busy. On 100 racks of 8:

| A distrusted peer's pieces are imported again | WAN copies |
|---|--:|
| At once | 1.105 |
| After one more wait | 1.079, but no gain at 300 racks |
| Only in the last 2 s | 1.047 |
| The same, or when they come to more than 1 s of transfer (kept) | 1.053 |

The last condition keeps a peer that claims to have everything from holding a region up. At 3,000 racks the change gave
1.09. Coarse pieces had exaggerated the fault: with real ones, 300 racks were at 1.04 before it. The four benchmarks did
not move.

**The cold push could not meet 1.35 x** while the shipper had to read 10 GB at 2,000 MB/s first. That led to
[drafts](drafts.md), which have since been removed.

## True costs

The simulator had three rates for all work on bytes, and they were wrong both ways. It charged a store 2.5 CPU s/GB for any delta and a builder
nothing, where encoding took 3.6, 11.7 and 19.2 against a base 1, 7 and 15 commits old. It hashed at the disk's 2 GB/s, where a build that has just
been linked is in the page cache. So it hid the encoder, and blamed the disks.

Now every pass has a cost in CPU seconds for each GB (`swarmsim/costs.go`, and the table in `sim/payload.go`). A machine's `cores` serve
them in turn, and no job gets more threads than the product gives it.

| Pass | CPU s/GB | From |
|---|--:|---|
| Hashing | 1.5 | 5.3 GB/s on 8 cores. One thread measures 1.2. No more than 12 cores help ([passes](passes.md)). |
| Writing a file | 0.58, on one core | [passes](passes.md#one-large-file) |
| Verifying before a start | 0.4 | The same. A build that was written over a minute ago is read from the disk too. |
| Indexing a base | 0.5 | `fleetwave-lab delta --relink-mb 2000` |
| Encoding, at 1, 7, 15, 25, 40 and 80 commits | 2.0, 3.7, 3.7, 4.1, 5.8, 8.9 | The same at 200 MB, which is the slower ([deltas](deltas.md)), and 0.3 for reading the build. |
| Patching and hashing, at the same distances | 1.5, 1.8, 1.9, 2.0, 2.5, 2.7 | The same, and 0.2 or 0.3 for the checksum. |
| Percent sent | 1.0, 6.6, 13.5, 21.5, 32.4, 55 | The same. |

The column for 80 commits is from one run without shifts, scaled up. Real programs send less than these relinks, and take up to twice as long to
encode.

Since [hashing went side by side](many-hashes.md) and [builds were pinned](pinned-builds.md), hashing costs 0.85: 0.6 for 16 lanes on the Xeon and 0.25 for reading. Patching costs 0.4 less than in the table, by the same difference,
and a host pays 0.2 to put a chunk in pages that are used again. A pinned build is not verified again, and any other costs 0.7. These are sums of measured parts, and were not fitted to a run.

**The old encoder was worse than anybody had measured.** Beyond 15 commits it lost its alignment: 43% was sent at 23 commits, 69% at 31 and 94% at 47. With
that encoder, one base for the whole service gave a p50 of 335 s, far behind the design that it replaced. So that design needs the new encoder.

**Two builds differ by the edits of both** since the last that they have in common. The simulator used to subtract one's count of edits from the
other's, so a build without a culprit looked nearly the same as one with it.

### How near it is

| | Real | Simulated | |
|---|--:|--:|---|
| `heavy-day` with the old design and its costs: p50 | 60 s | 55.4 s | The real run was at `9f67a15`, which had no trials. |
| The same: p99 | 130 s | 91 s | |
| The same cut to 12 sound commits of 40 MB, 4 groups, and builds and bakes of 3 s: p50 | 17.3 s | 17.5 s | One run, on a busy machine. |
| That run's `built_to_ready_s` | 0.34 | 0.69 | **Twice too slow,** for a reason that I did not find. |

The whole of `heavy-day`, with today's design. Each figure is the median of seeds 1 to 3. The simulated runs are at `4565722`, and the real ones had a quiet machine
([the measurements](measurements-at-0.2.0.md#with-large-builds-on-real-processes)).

    bin/fleetwave-lab sim scenarios/heavy-day.yaml --seed 1 --out out/heavy

| | Real | Simulated | Difference | Allowed |
|---|--:|--:|--:|--:|
| p50, against real runs at `3b1dfa6` | 51.3 s | 50.9 s | -1% | 15% |
| p99 | 70.7 s | 65.5 s | -7% | |
| `built_to_ready_s` | 0.68 | 0.64 | -6% | 25% |
| `builder_copies` | 0.139 | 0.143 | +3% | |
| `store_written_copies` | 0.218 | 0.214 | -2% | |
| With `host_memory_mb: 800`, against real runs at `4565722`: p50 | 51.2 s | 50.2 s | -2% | 15% |
| Its p99 | 66.5 s | 67.0 s | +1% | |
| Its `built_to_ready_s` | 0.65 | 0.65 | +1% | 25% |
| Its `host_written_copies` | 0.158 | 0.154 | -3% | |

So the simulator is near on the whole day, and a little too fast. The run of 12 commits above is still unexplained. The encoding times agree with those
measured because they are the table's entries, so that is no check.

**A wrong turn.** To iterate faster I halved the groups of canaries, and cut builds into 64 or 96 pieces. That left one canary behind the slow links to
Australia, where a piece of 20 MB holds a link for a sixth of a second. It fetched a build in 16 s, and in 37 s one time in ten, against 9 and 10 s with
whole groups and 400 pieces. The first comparison of policies was made that way, and overrated every means of making deltas smaller. Small racks did no such harm.
