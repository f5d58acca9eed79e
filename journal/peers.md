# Fleetwave beside Dragonfly, Kraken, Nomad and four delta tools

Fleetwave is at `6f79f99f`. Figures are **measured** unless marked *read* (in the source or docs) or *reasoned*.
Each is the median of three runs, with the range in brackets, unless it says otherwise. The fleets are small, 3 to 24 hosts,
so nothing here shows how any system scales.

## In short

1. **Fleetwave loses on CPU.** A host spends 2 to 3 times what Dragonfly does for each GB, or 1.4 times if Dragonfly checks a SHA-256 too.
   Taking a 1.2% delta costs a Fleetwave host more CPU than the whole file costs a Dragonfly host.
2. **On fast links it has no lead.** At 1 Gbit/s, Dragonfly took 10.0 s and Fleetwave 11.3 s. With Dragonfly's SHA-256 check they tie.
3. **On slow links it wins, without tuning.** It took 1.16 times the floor. Dragonfly took 2.8 at its defaults, and 1.32 at the best tuning found.
4. **"One copy into each region" is not unique.** Dragonfly with a cluster in each region sends 1.01, and Fleetwave 1.06.
5. **Deltas are the real lead.** A second version took 4 to 6 s against 16 and 22 s, with 3% of the bytes between regions.
6. **It beats Nomad at a rollout:** 18 s against 29 s, and no failed request. **Nomad drops a crashing build sooner:** 2.5 to 4 s against 6.6 s.

## 1. Distribution

All systems ran on the same emulated network: three regions, 80 ms apart, with one server in each.
Only one server had the file at the start. Every copy was checked afterwards. The *floor* is the size divided by a host's rate.

The clocks favour the peers. Fleetwave's runs from `ship` until the program has started, so it includes hashing, storing in two regions and the switch.
A peer's stops when the file is whole, and Kraken's upload to its origin is not timed. Only Fleetwave used TLS.
Dragonfly and Kraken check pieces with CRC32 (*read*). Memory is the peak private memory of the median host.

### Slow links: 24 hosts in 6 racks, 200 MB, floor 16 s

Hosts and links between regions have 100 Mbit/s, racks 200, and servers 400.

| | Last host, s | Over floor | Copies per region | Copies per rack | Host CPU, s/GB | Host MB |
|---|--:|--:|--:|--:|--:|--:|
| Fleetwave | **18.5** (18.2-18.8) | **1.16** | 1.06 | 1.05 | 7.2 | 25 |
| Dragonfly, a cluster per region, best tuning | 21.1 (20.6-21.3) | 1.32 | **1.01** | **1.01** | **2.5** | 83 |
| Fleetwave † | 19.6 (19.3-20.0) | 1.22 | 1.07 | 1.05 | 8.6 | 26 |
| libtorrent, with a tracker that knows the racks † | 22.7 (20.3-23.0) | 1.42 | 2.12 | 1.75 | 8.0 | **14** |
| Kraken, one cluster, 256 KB pieces † | 32.1 (30.6-38.5) | 2.01 | 4.32 | 3.09 | 12.0 | 25 |
| Dragonfly, a cluster per region, defaults † | 45.1 (39.1-51.9) | 2.82 | 1.01 | 2.00 | 5.2 | 106 |
| Kraken, a cluster per region (one run) | 48.2 | 3.02 | 1.01 | 2.97 | 10.7 | 23 |
| Dragonfly, one cluster, defaults (one run) | stopped at 80 | over 5 | 4.54 | 2.73 | | 93 |

† Other work shared the five cores, which were 55 to 91% busy. In the other rows they were 21 to 53% busy.

Dragonfly's best tuning is one parent for each host, one piece in flight, and hosts that start 0.3 s apart. That makes chains by hand (*reasoned*).
It is fragile: with starts 0.1 s apart, half the upload cap and slower retries, it took 37 to 52 s. Staggered starts would not suit thousands of hosts (*reasoned*).
Its smallest piece is 4 MiB (*read*), which costs a third of a second for each hop at this rate. So this shape is hard on it.

Kraken's tracker has no policy for racks or regions (*read*). With one cluster it sends four copies between regions.
With one for each region it sends one, but the far regions finish about a whole transfer later.

### Fast links: 6 hosts in 3 racks, 1 GB, floor 8 s

Hosts have 1 Gbit/s, racks and links between regions 2, and servers 5.

| | Last host, s | Over floor | Copies per region | Host CPU, s/GB | All CPU, s/GB | Host MB | Cores busy |
|---|--:|--:|--:|--:|--:|--:|--:|
| Fleetwave | 11.3 (11.2-11.5) | 1.42 | 1.05 | 5.0 | 7.6 | **38** | 89% |
| Dragonfly, a cluster per region, defaults | **10.0** (9.9-10.0) | **1.25** | **1.01** | **2.3** | 3.6 | 122 | 57% |
| The same, checking the file's SHA-256 | 11.3 (11.3-11.3) | 1.41 | 1.01 | 3.5 | 4.8 | 131 | 62% |
| Kraken, one cluster | 11.4 (11.0-11.7) | 1.42 | 1.77 | 2.8 | **3.2** | 73 | 50% |

Fleetwave nearly filled the cores by itself, so part of its time is lack of CPU. With three hosts (one run, 66% busy) it took 10.5 s, and Dragonfly 9.8 s.
This shape is easy on Dragonfly, since each region's seed can feed both of its hosts directly.

**Why Dragonfly wins here:** it sends large pieces over plain TCP and checks only a CRC32 (*read*). SHA-256 explains 1.2 of the 2.6 s/GB between the two.
TLS, forwarding and Fleetwave's second reading of the file may explain the rest (*reasoned*, not profiled).

### A second version: Fleetwave's own binary, 117 MB, one commit later

The network is the slow one. Every host held the first version. The floor for the whole file is 9.3 s.

| | Last host, s | Copies per region | Host CPU, s for each GB of the build |
|---|--:|--:|--:|
| Fleetwave † | **5.3** (4.2-5.6); 3.8 in one run alone | **0.04** | 4.9 |
| Dragonfly †, an earlier tuning (one run) | 15.9 | 1.01 | **3.2** |
| Kraken † (one run) | 22.4 | 4.65 | 10.2 |

The delta is 1.4 MB, or 0.1 s on the wire. Fleetwave's time is nearly all CPU: 24 hosts kept five cores 90% busy.
Decoding and hashing take only 1.7 of its 4.9 s/GB. The rest includes the switch, which weighs more on a small build.
Dragonfly's companion Nydus, which shares equal chunks between images, was not tried.

## 2. Rollout, against Nomad 1.11.3

Both had three servers and 12 hosts at 1 Gbit/s, in three zones 2 ms apart. The program is a 100 MB HTTP server, 92% new in each version.
It went out in three batches of four, each healthy for 5 s, with a check every second. So the floor is 15 s. Each host got 20 requests a second.

Nomad used `raw_exec` and a fixed port. It was tuned to give up at once: no restarts, `auto_revert`, and no progress deadline.
Its rollback went to all hosts together. In the last column the program was already on every host, which is Nomad's best case.

| | Fleetwave | Nomad, fetching by HTTP | Nomad, file already there |
|---|--:|--:|--:|
| From the order until all are healthy, s | **18.2** (18.0-18.6) | 28.6 (27.8-30.6) | 23.9 (23.6-23.9) |
| Requests refused in it | **0** of 4,900 | 443 of 7,400 | 79 of 6,300 |
| Copies into each other zone | **1.04** | 4.05 | |
| The same with the leader killed, s | **21.0** (20.4-22.7) | 30.1 (28.3-30.9) | 40.1 (24.0-41.5) |
| Ordered rollback, until all serve the old build, s | **0.7** (0.6-1.5) | 7.2 (3.6-9.4) | 0.8 (0.6-1.8) |
| Requests refused in it | **0** | 728 | 152 |
| A build that crashes after 2 s: from its first answer until all serve the old one, s | 6.6 (6.4-6.9) | 4.1 (4.0-4.2) | **2.5** (2.4-2.6) |
| Requests that the bad build answered | 521 | **146** | 158 |
| Requests refused meanwhile | **0** | 277 | 58 |

Both finished every rollout that lost its leader. Two of Nomad's six lost about 17 s, for a cause that was not looked for.
Other work shared the cores, which were 29 to 93% busy. A quieter trial gave 17.8 and 27.0 s for the first row.

All of Nomad's failures were refused connections, and none was a broken request. A load balancer that retries would hide them (*reasoned*).
They come from stopping the old program before fetching and starting the new. Fleetwave fetches everywhere first, and holds the socket.

**Why Nomad wins on the crash:** it can be told to give up at the first failure. A Fleetwave host gives up after three (*read*),
and the bad build has the traffic again after each restart. The keys under `run.health` and `rollout` do not change that.
Nomad's setting has a price: one accident would roll back a sound build (*reasoned*).

| Idle, over 30 s, with one service | Fleetwave | Nomad |
|---|--:|--:|
| A host's private memory, after the first rollout | **29 MB** | 93 MB |
| After nine more, and three rollbacks | **52 MB** | 101 MB |
| A host's CPU, share of a core | **0.3%** | 0.5% |
| A controller or server | 15-17 MB, 2 to 5% | 41-62 MB, 2% |
| A store, with one build and then with ten | 3%, then 15% | |

Fleetwave's supervisor grew from 7 to 21 MB and its agent from 19 to 29 MB. Another run reached 46 MB after three rollouts, so this may level off.
A store rereads its builds at 100 MB/s (*read*, `internal/distribution/store/worker.go`), which probably explains its load.

## 3. Deltas

Each cell has the percent of the new file that is sent, then CPU seconds per GB to encode / decode. Each is one run on busy cores, and every result was decoded and compared.
Fleetwave's figures include its index and its SHA-256. Fleetwave and HDiffPatch are timed inside the process. The others include reading and writing files.

| Pair | Fleetwave | HDiffPatch with zstd 19 | bsdiff | zstd -19 `--patch-from` | zstd -3 `--patch-from` | xdelta3 |
|---|--:|--:|--:|--:|--:|--:|
| Fleetwave, 1 commit, 117 MB | 1.17; 5 / 1.7 | 1.36; 251 / 2.8 | **1.03**; 902 / 12 | 4.53; 948 / 4.4 | 8.35; 11 / 4.3 | 7.56; 69 / 11 |
| Fleetwave, 15 commits | 2.20; 7 / 2.0 | 2.31; 277 / 3.8 | **1.96**; 1,096 / 13 | 7.05; 1,034 / 5.1 | 10.7; 13 / 4.3 | 10.5; 84 / 17 |
| Fleetwave, 1 commit, Go's default flags, 83 MB | 18.1; 5 / 1.6 | **17.9**; 291 / 2.2 | 18.0; 1,756 / 26 | 19.9; 968 / 4.2 | 22.7; 12 / 4.4 | 21.0; 275 / 9 (`-9`) |
| DuckDB 1.4.1 to 1.4.2, C++, 58 MB | 5.10; 12 / 2.7 | **4.72**; 341 / 3.9 | 5.70; 1,283 / 22 | 9.51; 1,314 / 5.1 | 15.1; 15 / 4.7 | 13.8; 124 / 22 |
| uv 0.9.5 to 0.9.6, Rust, 53 MB | 14.6; 28 / 4.0 | **8.87**; 394 / 4.6 | 11.1; 1,331 / 37 | 11.8; 1,523 / 5.5 | 19.7; 17 / 5.5 | 16.1; 175 / 28 |
| Nomad 1.11.2 to 1.11.3, Go, 159 MB | 21.4; 12 / 2.0 | **19.9**; 285 / 2.9 | not run | not run | 26.9; 11 / 3.6 | not run |

Fleetwave is never the smallest, but on five pairs of six it is within 14% of it. It encodes 14 to 60 times faster than HDiffPatch,
in 42 to 63 MB of memory against 360 to 1,060.

**It loses on the Rust program,** where it sends 1.64 times as much as HDiffPatch. That searches the whole old file with a suffix array, and compresses across the whole patch.
Fleetwave looks in a few windows for each chunk, and compresses each chunk alone (*read*; that this is the cause is *reasoned*).

**Go's default flags cost more than any choice of tool.** Compressed debug sections turn 1.4 MB into 15 MB, and no tool here avoids that. Fleetwave warns of it.

## What this suggests (reasoned)

1. Cut a host's CPU for each GB, first on the path of a delta. At 4.9 s/GB, a 10 GB build costs about 49 CPU seconds on every host, however small the change.
   The lab has a like figure at 4 GB.
2. Take the traffic from a new build at its first crash, and gather the evidence for a bar afterwards.
3. Compare with Dragonfly in the README. The lead over the best peer on a fresh file is 12% on slow links, and nothing on fast ones. Lead with deltas, safe switches and no tuning.
4. Leave the delta encoder alone, unless Rust matters. Seeing through compressed debug sections would gain far more.

## Versions, departures and failed tries

- **Dragonfly** is client 1.6.0 with scheduler 2.5.2, and no manager. The newest scheduler could not be built, because two of its dependencies were not available.
  Its code for choosing parents is the same (*read*). The client had less compiler optimisation than a release, and RocksDB 10.1, so its CPU may be a little overstated.
  In all runs its load shedding was off, and hosts waited longer than usual before going to the source. Its scheduler looked for new seeds every 3 s instead of 30, to shorten the setup.
- **Kraken** is at `023b8733`, and announced every second. Two of its temporary folders were moved. It got less tuning than Dragonfly, and that on overloaded cores.
- **Nomad** ran without root or TLS. Neither it nor Fleetwave had cgroups. All data was in memory, so disks played no part. HDiffPatch ran through its Python package.
- Two sets of early runs were thrown away. One ran out of memory, because too many fleets ran at once. In the other, Dragonfly had not yet noticed its seeds, and looked worse than it is.
- The CPU of every process on a node is counted. Only the first server has the file, and copies are divided among the other two regions.
