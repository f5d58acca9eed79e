# The code after 0.4.0, timed beside it

**The question.** Is the code that follows 0.4.0 faster than 0.4.0 (046812aa) and than the first version (0270385c), and which of its targets does it meet? I am a model, and wrote none of that code.

**The method.** All real runs had a virtual AMD EPYC with 32 cores and 128 GiB that ran nothing else, and `--data /dev/shm`. There were four series, each on a new machine. Each version used its own lab, and the versions ran in turn on the same new seeds.
No run warmed up. Instead 60 to 100 GB of the memory were written once beforehand, since [untouched memory is slow](pinned-builds.md#why-frozen-builds-were-slow-on-fresh-bytes) there. Nothing was tuned, and every run is below, in order.

The whole machine could be had for under two hours. That is why the days are cut, and why the second series has single runs.

## Moving bytes

The seeds were 84101 to 84103. Every run was ok, and no request failed. The lab of 0.4.0 gives no figure for one role.

| | | 0270385c | 0.4.0 | d7075893 |
|---|---|---|---|---|
| `nine-regions` | `staged_s` | 19.58, 24.91, 25.01 | 19.16, 18.74, 19.02 | 19.21, 18.96, 19.47 |
| | `seconds` | 19.99, 25.70, 26.07 | 19.99, 19.48, 19.93 | 19.84, 19.52, 20.07 |
| | `cpu_s_per_gb` | 16.02, 20.54, 20.16 | 12.72, 13.28, 13.44 | 10.30, 10.22, 10.35 |
| | An agent's; a store's | | | 9.38, 9.29, 9.40; 17.95, 18.27, 17.70 |
| | Copies for each region | 1.08, 1.21, 1.21 | 1.06, 1.06, 1.06 | 1.06, 1.07, 1.07 |
| | Cores busy, % | 84, 84, 82 | 73, 79, 77 | 66, 67, 66 |
| `fast-relink` | `staged_s` | | 4.50, 4.74, 4.70 | 3.34, 3.23, 3.10 |
| | `seconds` | | 5.80, 6.00, 5.98 | 4.21, 4.09, 4.03 |
| | `cpu_s_per_gb` | | 4.91, 5.04, 5.11 | 3.38, 3.40, 3.32 |
| | An agent's; a store's; the shipper's | | | 1.60, 1.63, 1.59; 3.38, 3.36, 3.26; 3.31, 3.40, 3.33 |
| `fast-links` | `staged_s` | | 8.98, 8.78, 9.08 | 8.30, 8.20, 8.28 |
| | `seconds` | | 10.39, 10.14, 10.59 | 9.01, 8.91, 9.01 |
| | `cpu_s_per_gb` | | 7.69, 7.86, 7.73 | 6.07, 6.24, 6.24 |
| | An agent's; a store's; the shipper's | | | 3.17, 3.19, 3.21; 6.65, 7.00, 6.94; 3.08, 3.25, 3.19 |

- **`nine-regions` stages 1% later than in 0.4.0,** in all three pairs. [An earlier series](pinned-builds.md#in-turn-with-040) had 3%, so it is probably real. The whole ship takes as long as it did.
- The first version's two slow runs were not looked into. It came last in each turn, with the busiest cores.
- Both labs' shippers still ordered the rollout during the upload. Since 56052a78 the lab orders after it, as the command does. So the last series timed the two fast scenarios again, with the seeds 84401 to 84403. `nine-regions` was not repeated.

| Every run was ok | | 0.4.0 | 87ddf522 |
|---|---|---|---|
| `fast-relink` | `staged_s` | 4.74, 4.73, 5.03 | 3.34, 3.40, 3.33 |
| | `seconds` | 6.02, 5.99, 6.31 | 4.28, 4.03, 4.17 |
| | `cpu_s_per_gb`; an agent's | 5.13, 5.05, 5.34 | 3.38, 3.36, 3.43; 1.62, 1.60, 1.63 |
| `fast-links` | `staged_s` | 8.98, 9.08, 10.30 | 8.55, 8.41, 9.61 |
| | `seconds` | 10.28, 10.36, 11.51 | 9.40, 9.21, 10.27 |
| | `cpu_s_per_gb`; an agent's | 7.86, 7.90, 7.97 | 6.16, 6.28, 6.48; 3.19, 3.15, 3.32 |

The manual and the table of targets below have these later figures.

`many-files` is from the second series, with the seeds 84201 to 84203. During that series' first pair of turns the machine's processors waited 318 s in all for their host, and during the other two 28 s.

| Seconds | 0.4.0 | 18ee89bc |
|---|---|---|
| The new build | 9.08, 5.93, 8.11 | 6.65, 6.66, 8.03 |
| Three files changed | 2.38, 2.26, 2.85 | 2.45, 2.30, 2.46 |

## Days of commits

The files are in [timed-days](timed-days). In each turn `slow-day` had 12 cores, while `bad-day` and then `peak-commits` had the other 20. The machine was 26 to 42% busy. Times are seconds from merge to healthy.

| | | 0.4.0 | 28f18d5f |
|---|---|---|---|
| `bad-day`, cut to 105 commits, seeds 84311 to 84313 | Median | 33.03, 33.06, 34.45 | 33.22, 33.51, 33.66 |
| | Slowest 1% | 45.34, 46.97, 45.08 | 47.61, 42.03, 44.68 |
| | Builds for each commit | | 1.81, 1.64, 1.57 |
| `slow-day`, cut to 120 commits, seeds 84301 to 84303 | Median | 178.6, 184.4, 169.7 | **268.1, 257.7, 272.0** |
| | Slowest 1% | 295.6, 250.4, 297.9 | 296.4, 293.0, 294.9 |
| | Builds for each commit, until the stop | | 2.72, 2.47, 2.62 |
| | Simulated: median | not finished, 162, 165 | 168, 165, 167, at 277f7684 |
| | Simulated: slowest 1% | not finished, 239, 245 | 190, 193, 198, with 1.5 builds |

| `peak-commits`, cut to 20 commits, seeds 84321 to 84323 | 0270385c | 28f18d5f |
|---|---|---|
| Median | 42.51, 45.13, 43.95 | 32.89, 34.69, 34.05 |
| Slowest | 53.61, 55.60, 50.68 | 42.42, 43.12, 41.18 |

Every run of `bad-day` and `peak-commits` was ok. Every run held the bad commits and no other, and no request failed.

**No run of `slow-day` has a full verdict.** I stopped each after 455 s, when all its sound commits had shipped and it was waiting for reverts. The checker made three complaints about each, all of them about that stop.

**The median of `slow-day` is 50% slower than in 0.4.0,** in every pair, and the simulator sees none of it. This was found too late to trace. One guess is untested: on real processes a service's first build takes no time, while the simulator gives it the full 60 s.
The real fleet may then take its first slow builds for hung ones, or plan as if builds were quick. 0.4.0 got the same first build.

## A fault that outlasts the bake

`slow-day` is the first half of `slow-builds` at a fifth of its times. But in the file that I was given, commit 83 still turned unhealthy after 20 s, while the bake had shrunk from 40 s to 8 s. So canaries pass it.
I simulated the first 120 commits, to learn how long a real run would take, and found **the newer code much slower than 0.4.0 on that day.** Each version used its own simulator, and that of 0.4.0 charges too little for a round.

| Commit 83 fails after | Simulated seconds | 0.4.0 | 277f7684 |
|---|---|---|---|
| 20 s, with the seeds 1, 2 and 3 | Median | 161, 156, not run | 185, 299, 300 |
| | Slowest 1% | 359, 342, not run | **488, 488, 439** |
| 4 s, with the seed 1 | Median; slowest 1% | 161; 253 | 168; 194 |

The promise scales to 360 s. With 20 s, all 20 hosts ran the bad build in both versions. In the newer code's seed 1, the commits from 65 to 80 took about 300 s, and those from 84 on took 450 to 490 s. I did not look for the cause.
Since 0486c486 more trees are searched at once, and its author's simulations give 429, 401 and 409 s. [The rest is an open bug](../test/knownbugs/M3).
Real runs of that day would have taken over an hour, so [the file that was timed](timed-days/slow-day.yaml) has 4 s, which is the true fifth. **In the simulator, that choice favours the newer code.**

## Single runs, at 18ee89bc

Every run was ok, and no request failed without an excuse. Times are seconds from merge to healthy.

**`heavy-day`,** whole and alone, with the seed 84211. The median was 54.98, the slowest 1% 74.50 and the slowest 75.90. It held the six bad commits and no other, and reverted none. No counted host ran a bad build.
It took 1.40 builds for each commit, and 51 uploads sent over half of their build. A store wrote 0.42 copies of each build, and **a host 0.97 for each of its 26 switches.**

That is far from the 0.32 of [a smaller run](pinned-builds.md#in-turn-with-040), and hardly better than 0.4.0's 1.05. The run's logs were not kept, so the cause is not known. There are three guesses, none tested.
[Two were seen before](after-the-hash.md#why-hosts-wrote-so-much-with-canaries): canaries hand on whole chunks in place of the stores' deltas, and the rule against that was not brought over. And a held commit moves all later edits of the lab's payload, which
makes deltas huge. The third is that the 42 agents share one machine's memory with all their disks. In this run's turn the processors waited 204 s for their host, beside 9,786 s of work.

**Data.** `shards`: 47.2 s for the new shards, of which a host received at most 1.011, and 7.4 s and 0.053 for the refresh. `flag`: 2.40, 2.37, 2.36, 2.02, 2.12, 2.34, 2.45, 2.39, 2.07 and 2.39 s.
Both ran in the turn in which the processors waited 114 s for their host, which may have slowed the flag.

The short `bad-day` ran with and without data at the same time, on 16 cores each. Each run held the three bad commits and no other, and no shipment was rolled back.

| Seed | Without data: median, slowest 1% | With data | Shipments that succeeded | Refused, since the last still ran |
|---|--:|--:|--:|--:|
| 84221 | 34.83, 44.52 | 34.75, 46.84 | 10 | 1 |
| 84222 | 36.14, 54.24 | 36.01, 51.24 | 7 | 3 |

So data was shipped a little less often than every 20 s.

**Faults.** The first five days ran at once, with the seed 84231 and the cores 70% busy. The other six ran at once, with the seed 84232, the `servers` on 16 cores and the `hosts` on the other 16.

| Day | Median | Slowest | Over no fault | With all hosts counted |
|---|--:|--:|--:|--:|
| `servers/base` | 33.12 | 38.22 | | |
| `leader-slow-disk` | 35.18 | 46.04 | 1.06, **1.205** | |
| `leader-dies` | 34.10 | 42.40 | 1.03, 1.11 | |
| `store-slow-disk` | 32.85 | 39.39 | 0.99, 1.03 | |
| `store-dies` | 32.81 | 39.23 | 0.99, 1.03 | |
| `servers/base`, again | 30.82 | 37.65 | | |
| `relay-and-builder-die` | 31.58 | 39.91 | 1.02, 1.06 | |
| `hosts/base` | 15.47 | 19.20 | | |
| `rack-lost` | 15.30 | 25.32 | 0.99, 1.32 | 36.30, 74.21 |
| `region-lost` | 18.85 | 28.23 | 1.22, 1.47 | 36.76, 74.67 |
| `reboots` | 27.16 | 44.19 | **1.76, 2.30** | |

## Every target

"Here" means the runs above. The others are earlier, and were not repeated. Misses are in bold.

| Bytes | Target | Measured | When |
|---|--:|--:|---|
| `fast-relink`: time and processor time, over 0.4.0's | 0.5; 0.5 | **0.69; 0.66** | Here |
| `fast-links`: over the floor; processor time over 0.4.0's | 1.2; 0.6 | **1.34; 0.79** | Here |
| `nine-regions`: the same | 1.12; 0.7 | **1.20; 0.78** | Here |
| An agent's CPU s/GB: a relink; fresh bytes | 1.0; 2.3 | **1.62; 3.19** | Here |
| From a permit to the start of 10 GB | 0.1 s | **Not measured.** Verifying a pinned 1 GB takes 2 ms | [Earlier](pinned-builds.md#getting-the-pages), in a benchmark of the package |
| `host_written_copies` in `heavy-day` | 0.3 | **0.97** | Here, once |
| No scenario is slower | | **`nine-regions` is, by 1%, and the median of `slow-day` by 50%.** `many-files` is level. `stragglers` was not run, nor `heavy-day` with 0.4.0 | Here |
| A real program of 1 GB or more | | **Not measured** here | |

| Faults: the median and the slowest 1%, over no fault | Target | Measured | When |
|---|--:|--:|---|
| A lost rack; a lost region, less the rule's `after` | 1.3 | 0.80; 0.95 for the slowest | Here, once, at a moment that was not chosen to be the worst |
| The same at the worst moment | 1.3 | 1.29 | [Earlier](lost-hosts.md#figures), simulated |
| 0.4% of hosts rebooting, with `ignore_silent`; without | 1.6 | 1.00, 1.00; **1.62, 1.80** | [Earlier](served-bakes.md#figures), simulated |
| One of twelve hosts rebooting | 1.6 | **1.76, 2.30** | Here, once |
| A slow disk on the leader | 1.2 | 1.06, **1.205** | Here, once |
| A slow disk on a store | 1.2 | 0.99, 1.03 | Here, once |
| A hung disk on a store | 1.2 | 1.14 for the median. **The slowest 1% is not on record** | [Earlier](slow-servers.md#a-store-whose-disk-hangs). Here only a frozen store |
| A dead leader; store; relay and builder | 1.2 | 1.11; 1.03; 1.06 for the slowest | Here, once |
| A crashing build loses its traffic | 2.5 s | 2.10 to 2.11 s, from 6.23 to 6.32 s. None refused, and one request failed with each version | Earlier, three runs in turn of the check's `crashing-build`, on 32 idle cores |

| Builders | Target | Measured | When |
|---|--:|--:|---|
| 300,000 files, over the floor | 1.5 | **1.72,** or 1.29 without `--build-user` | [Earlier](workspaces.md#measured-again) |
| Four builders with a shared cache, over one: C; Go | 1.5 | 1.26; 1.19 | [Earlier](shared-cache.md#measured-again) |
| A probe on a base that is 100 commits old | 1.5 | **1.62** | [Earlier](workspaces.md#measured-again) |
| C, Cargo and Maven, incremental | 1.5 | **The product has no incremental builds** | [Set aside](incremental-builds.md) |
| An idle builder with 200 services | 0.05 cores | 0.021 | [Earlier](workspaces.md#measured-again) |
| Wrong builds among the hazards | None | None, in C and Go | [Earlier](workspaces.md#measured-again) |
| A day of real commits | | 41 s at the median and 60 s at most, once, on a busy machine | [Earlier](workspaces.md#a-day-of-libgit2) |

| Data | Target | Measured | When |
|---|--:|--:|---|
| Twelve shards: over the floor; what a host receives | 1.3; 1.1 | 1.18; 1.011 | Here, once |
| A refresh of 5% | 7% | 5.3% | Here, once |
| A flag on 144 hosts | 2 s | **2.02 to 2.45 s,** for the whole command | Here, ten times in one fleet |
| A bad model under load, with the leader killed | Stopped in the first wave | **Not run** here | |
| `bad-day` with data: the slowest 1%; sound commits blamed | 1.1; none | 1.05 and 0.94; none | Here, twice, cut to 105 commits |

## What left the page on performance

Figures of 0.2.0 are in [its measurements](measurements-at-0.2.0.md). The earlier comparisons with 0.4.0 are in [pinned builds](pinned-builds.md#in-turn-with-040) and [the promises after the guesses](promises-after-the-guesses.md#what-the-changes-cost).
The run of 0.4.0 on 252 machines is in [where the time goes](where-the-time-goes.md).
