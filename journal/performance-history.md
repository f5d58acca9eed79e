# Performance, as measured before the restructuring

This is the full record of the measurements that were made before the [restructuring](restructuring.md). "Now" and "this
version" mean the commits that it names. [The measurements](measurements-at-0.2.0.md) has the latest figure of each kind.

With TLS and verification on, a new build reaches 144 hosts in nine regions in 1.18 times the floor, the least time that
the links allow. libtorrent takes 1.73 on the same network, and 1.56 to 1.67 in a better-tuned early experiment. After a
small change, 1.6% of the bytes move. Every target below is met by the median, but two are missed by the worst run, and
the aim of 1.10 times the floor is missed.

Figures are from **real** processes on shaped links in [the lab](../internal/lab/README.md). Unless marked otherwise, each is the median of
three runs on a virtual machine of 32 cores that ran nothing else, with the worst in brackets.
[The scenarios' page](../scenarios/README.md) defines the fields, and [SCALE.md](scale-history.md) has the runs on separate machines.

    make build
    sudo bin/fleetwave-lab run scenarios/NAME.yaml --out out/NAME --data /dev/shm

## The targets

All are at `b1e75f1`, one run at a time on one machine. The floor is 16 s.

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

- **1.10 x floor** is missed. At an earlier commit, most of a second passed outside the swarm, the median host needed
  17.5 s once it had heard of the build, and the last 0.6 s more. The cores are 79% busy in nine-regions.
- **relink is slower than it was:** 6.9 s at `4775011`, on another machine. Whether the code or the machine is the cause
  is not known. One machine must patch, hash and write 29 GB, and its cores are 76 to 80% busy.
- **stragglers sends more over the WAN than it did:** 1.17 copies at `0c117bb`. Undisturbed it now sends 1.26 (1.27), so
  the faults are not the cause. [Gateway groups](swarm-depth.md) may be. Its 432 hosts keep the cores 95%
  busy, so its times are the machine's: 24.7 s (24.8) undisturbed, and 26.0 s (27.1) with faults.
- **Store copies** are 1.88 (1.97) in wide-racks, 2.11 (2.23) in detour and 2.47 (2.47) in deep-regions.

A new machine's first run is slower, so one run of nine-regions by each version came first and is not counted. It took
1.21 x floor and 14.4 CPU s/GB with this version, and 2.58 and 34.9 with the baseline.

## Beside other systems

nine-regions: 200 MB to 144 hosts, from one origin. The first three rows ran in turn on the machine of the table above.

| | `staged_s` | x floor | WAN copies | Copies per rack | Store copies | CPU s/GB |
|---|--:|--:|--:|--:|--:|--:|
| **This version**, `b1e75f1` | 18.91 (18.94) | 1.18 (1.18) | 1.06 (1.06) | 1.05 (1.06) | 2.25 (2.26) | 13.6 (13.6) |
| The baseline, `0270385` | 28.37 (33.62) | 1.77 (2.10) | 1.20 (1.21) | 1.04 (1.06) | 4.62 (4.97) | 22.7 (27.2) |
| libtorrent, no TLS | 27.74 (27.74) | 1.73 (1.73) | 4.09 (4.13) | 2.80 (2.80) | 5.80 (5.81) | 14.3 (14.5) |
| libtorrent, in an early experiment with other peers | | 1.56 to 1.67 | 2.7 | 2.5 | | |
| Plain HTTP, 4 MB, one earlier run on a busy machine | | 75.6 | 16.2 | 8.1 | | |

    sudo bin/fleetwave-lab rival libtorrent scenarios/nine-regions.yaml --out out/torrent --data /dev/shm
    sudo bin/fleetwave-lab rival http scenarios/nine-regions.yaml --size-mb 4 --out out/http --data /dev/shm

The baseline's row is no fair comparison. On a quiet machine it takes 1.23 to 1.30 times the floor ([baseline](baseline.md)).

The target of no more CPU per GB than libtorrent is met in these runs, but only by 5%. At `4775011` it was 12.3 against
14.6. On another machine libtorrent used 10.5 s/GB, and Fleetwave has not been that low in this scenario. In an earlier
profile, about 40% of an agent's CPU went on waking and parking threads, and 9% on SHA-256.
[rivals](rivals.md) says how libtorrent was tuned.

The baseline varies widely: its best run took 1.26 x floor. In its worst, the virtual cores often had to wait
for real ones. It has no deltas, so relink takes it 22.4 s (23.3) and 1.01 copies a host.

![Hosts finished over time](finished.svg)

`fleetwave-lab plot` drew the three runs of each, from the times of every sixth host and the last. Each step is drawn
when the last of its hosts finished.

## Large programs

10 GB to two hosts on a real disk, at `905f227`, on a second machine. The target is to succeed with the agent within 128 MB.

| | `seconds` | `host_copies` | The agent's peak, MB | |
|---|--:|--:|--:|---|
| large-whole | 27.7 (44.5, the first) | 1.003 (1.003) | 70 (71) | met |
| large-delta | 27.4 (28.7) | 0.010 (0.010) | 72 (75) | met |

On their links of 10 Gbit/s a delta saves bytes and no time. Rolling it back takes 2.1 s (2.1).

Real pairs of programs have a target of 3% sent. In **single runs** at earlier commits, a Go program of 118 MB with one
line changed sent 0.76%, and libtorch_cpu.so from 2.9.0 to 2.9.1 (437 MB) sent 1.27%. Compressed debug sections defeat the
delta: a Go program that has them sends 15.7%, and `ship` warns. See [deltas](deltas.md) and
[cache](cache.md).

    sudo bin/fleetwave-lab run scenarios/large-whole.yaml --out DIR --data /dev/shm --host-data /var/tmp/lab
    scripts/real-pairs.sh DIR && bin/fleetwave-lab delta DIR/go-old DIR/go-new

## From merge to healthy

72 hosts, with a floor of 35 s, at `905f227`. Each scenario's three runs **shared the second machine at once**, and kept it
42 to 49% busy. Figures are seconds from merge to healthy. With so few commits, p99 is the slowest.

| Scenario | p50 | p99 | |
|---|--:|--:|---|
| peak-commits | 31.7 (33.5) | 45.4 (46.9), or 1.30 x floor | met: the target is 52.5 |
| bad-commits | 33.3 (33.4) | 62.0 (64.8) | culprits 9 and 25 each time; a bad build started on 4 hosts at most |

A single run of peak-commits at `c45041c`, on another machine, had a p99 of 40.2.
[slowest-commit](slowest-commit.md) says where those seconds go, and [retention](retention.md) has
the soak of 5,000 commits.

## Limits and odd shapes

These are from [swarm-contest](swarm-contest.md) and [swarm-pacing](swarm-pacing.md), at earlier commits.

- A very uneven fleet, with regions of 1 to 40 hosts, took 1.27 and 1.42 x floor in two real runs.
- With a store and rack uplinks no faster than a host, the simulator gives 1.63: far regions take from the origin what
  its own region needs.
- Where the WAN is no faster than a host, the far region trails the link by 1 to 2 s, the backlog that keeps a mesh busy.
- In one real run of 16 hosts at 100 Mbit/s, `fleetwave limits set --host 30` in mid-transfer gave 24 to 29 Mbit/s on the
  two hosts watched, and lifting it gave 95 again. In `scenarios/faults/wan-cap.yaml` a WAN link that was capped at
  20 Mbit/s carried at most 20.7 in any 5 s, headers included.
- Services on different hosts of a region do not share a WAN cap: each such group may use all of it.
