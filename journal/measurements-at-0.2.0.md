# Measurements at 0.2.0

Every run is here, failed ones too. Real processes ran on a virtual machine of 32 cores (AMD EPYC) and 128 GB that did nothing else. *Steal* is the CPU seconds for which it waited for its host.
Each version ran under its own lab, by `scripts/figures.py`. Nobody had tuned on the seeds 21 to 23. No change for speed came after any commit named here, but fixes did.
The runs of `swell` are in [Many services](idle-services.md#later-runs).

## Days side by side: a mistake

I took days to be mostly waiting, and played them side by side: `heavy-day` on 14 cores, `bad-day` on 6, and other work on the last 12. For seed 21 that was three of `slow-day`, on 4 each.
**That was too few.** The machine was about 80% busy, and a day with no fault on 4 cores took 49 to 59 s, for its usual 38. So these figures compare the versions under strain, and do not show what an idle machine gives.
One short trial would have shown it. The series took 48 minutes, and showed nothing until its end.

0.1.1 and f6c62289 ran in turn. `heavy-day` had 150 commits and `host_memory_mb: 800`, `bad-day` 170 and `slow-day` 110. Each had three bad ones.

| Day | Seed | 0.1.1: p50, p99 | f6c62289 | `host_written_copies` of each | Steal of each |
|---|--:|--:|--:|--:|--:|
| `heavy-day` | 21 | stopped at 450 s | 83.0, 119.4; stopped at 450 s | 1.46, 0.43 | 301, 24 |
| | 22 | 67.9, 109.6 | 57.0, 76.3 | 0.67, 0.43 | 7, 290 |
| | 23 | 89.5, 134.6 | 54.6, 76.4 | 0.91, 0.30 | 36, 5 |
| `bad-day` | 21 | stopped at 450 s | 99.2, 141.3; stopped at 450 s | | |
| | 22 | 50.7, 88.2 | 69.0, 131.9 | | |
| | 23 | 55.8, 117.3 | 43.6, 82.8 | | |
| `slow-day` | 21 to 23 | all stopped at 600 s | all stopped at 600 s | | |

The stopped runs were not ok, and only the first violation of each was read. In all but one that was the stop itself. In the other, of 0.1.1, a sound build failed its health checks on a canary.
The eight others were ok. On the first two days f6c62289 held all three bad commits and no other, none was overtaken, and no host ran a bad build.
Each of its `slow-day`s had a rollback, after all 20 hosts had run a bad build. That file scales the bakes to a fifth, but not the 20 s after which commit 83 fails, so it has a late fault that `slow-builds` lacks.

## A lost region

`scripts/slow-servers.sh region-lost`, with both days on 8 cores, beside other work. The figures are the slowest 1%.

| Commit | No fault | Region lost | Ratio | With the excluded hosts | Ratio | Steal |
|---|--:|--:|--:|--:|--:|--:|
| ad394778 | 72.8 | 87.0 | 1.19 | 186.6 | 2.6 | 401 |
| ad394778 | 39.7 | 50.9 | **1.28** | 170.8 | **4.3** | 1 |
| ad394778 | 48.7 | 51.4 | 1.05 | 171.9 | 3.5 | 164 |
| f6c62289 | 48.5 | 59.1 | 1.22 | 177.6 | 3.7 | 7 |
| f6c62289 | 58.5 | 59.6 | 1.02 | 183.0 | 3.1 | 290 |
| f6c62289 | 51.3 | 57.4 | 1.12 | 177.0 | 3.5 | 36 |

All were ok. A slow day with no fault flatters the ratio, and only the second row had a usual one. So the manual gives that row, which is the worst.

## Simulated days

| Day | Commit | Seed | p50 | p99 | Builds for each commit | Rollbacks | Hosts on a bad build | Sound commits held, overtaken, reverted |
|---|---|--:|--:|--:|--:|--:|--:|---|
| `corvane-day` | ad394778 | 21 | 780 | 1,390 | 1.23 | 1 | 1,200 | 0, 0, 0 |
| | | 22 | 809 | **1,559** | 1.25 | 1 | 1,200 | 0, 0, 0 |
| | | 23 | 846 | **1,666** | 1.20 | 1 | 1,200 | 0, 0, 0 |
| `corvane-bad-day` | ad394778 | 21 | **400** | **831** | 0.81 | 0 | 0 | 0, 1, 0 |
| `late-fault` | ad394778 | 21 | 211 | 503 | 1.16 | 1 | 20 | 0, 0, 0 |

Every bad commit was held. The first two days had `--delta-pieces 16`, and cost 22 and 33 CPU minutes a run.

**`corvane-bad-day` is far slower than the 225 and 355 s of 0.1.1.** Holds and probes had been timed on it only with a program of 2 MB, where the slowest 1% take 241 s. At full size 64 of 484 builds were uploaded whole, and the last
commit was stored over eight minutes after its merge. So the uploads fall behind. [The lab overstates](holding-commits.md#figures) the delta of a tree that lacks a commit, which may be part of the cause.
Coarse pieces alone are not. With the same flag and seed, and the day cut to 200 commits, 0.1.1 gave 233 and 348 s, and uploaded no build whole. The first 200 commits of the run above took 223 and 488 s.

`slow-builds`, `many-faults`, `longer-build`, the days with `fixed_after: 310`, and `incidents` were not played, for lack of time.

## Moving a build

0.1.1 and then 76d6946b, each alone, at full size, with seed 21. There was time for only one pair, and none against 0270385c. All were ok. Steal was 253 s for 0.1.1 and 67 s after it, which favours the latter.

| | `seconds` | `staged_s` | `cpu_s_per_gb` | `agent_cpu_s_per_gb`, now | Copies for each region |
|---|--:|--:|--:|--:|--:|
| `nine-regions` | 21.84, 20.21 | 20.28, 19.64 | 15.80, 14.94 | 14.04 | 1.083, 1.065 |
| `fast-relink` | 6.94, 4.49 | 5.57, 3.62 | 5.39, 3.48 | 1.61 | 0.014, 0.011 |
| `fast-links` | 10.90, 10.66 | 9.64, 9.41 | 8.15, 6.96 | 4.17 | 1.043, 1.065 |

## Builds

One run of `bench/builds.py --builder-flag=--build-user=nobody` for each row, at ad394778, on two cores. Each figure is the median of five edits. No build was wrong.

| | Floor, s | Builder, s | Target, s |
|---|--:|--:|--:|
| The monorepo, by default | 0.67 | 0.86 | 2.34 |
| C, incremental | 0.40 | 0.59 | 1.10 |
| Cargo, incremental | 0.85 | 1.28 | 1.78 |
| Maven, incremental | 6.45 | 7.11 | 10.18 |
| C by default, with the hazards | 0.29 | 3.06 | |

In the last row the fix after a broken commit was healthy in 7.33 s, and an ordinary edit in 3.77 s. That is 1.9 times, for a target of 3.
With `--scale 0.25 --commits 8 --common-every 4`, one warm builder had a median of 0.95 s and a mean of 2.09 s. Four with a shared cache had 1.58 and 3.69 s. That is **1.7 and 1.8 times, missing 1.5.**
Bazel gave no figure in four runs. conda-forge's build of it first could not write to its own folder as the build's user, and then did not find its libraries.

`scripts/idle-host.sh` at f6c62289, on two cores, gave 389 MB three times, and 0.18, 0.21 and 0.18 cores. The agent's share is 19 MB and 0.025 cores.

## Commands and pages

Milliseconds, by `scripts/time_commands.py`. A page's figure is for its calls, without a browser. Under `swell` regions are 80 ms apart. No commit waits there, so `hold` was timed until its refusal.

| | 9 hosts, ad394778 | 120,000 hosts with ten services, f6c62289 | 5,000 services on 40,000 hosts, ad394778 |
|---|--:|--:|--:|
| `status` | 33, 37, 40 | 371 | 652, 609, 589 |
| `status SERVICE` | 34, 35, 37 | 367 | 369, 359, 277 |
| `doctor` | 51, 59, 62 | 1,152 | 1,593, 1,528, 1,474 |
| `endpoints` | 34, 31, 38 | 1,959 | 876, 813, 828 |
| `report` | 32, 36, 34 | 449 | 455, 505, 517 |
| `where` | 28, 35, 33 | 369 | 633, 577, 522 |
| `hold` | 34, 33, 45 | 783 | 778, 607, 771 |
| `pin`, until in force | 38, 1,114, 1,045 | 674 | 567, 555, 476 |
| `unpin` | 38, 35, 38 | 542 | 532, 534, 526 |
| `hosts drain` | 31, 42, 33 | 473 | 546, 541, 521 |
| `hosts undrain` | 37, 38, 36 | 443 | 544, 453, 540 |
| The overview's first status | 207, 10, 10 | 554 | **5,021, 7,998, 10,871** |
| A service's page | 10, 12, 13 | 590 | 439, 416, 431 |
| Its hosts | 3, 3, 5 | 257 | 251, 250, 249 |
| A commit | 3, 3, 4 | 249 | 456, 425, 366 |
| The report | 3, 3, 3 | 248 | 313, 312, 304 |

The worst is the overview of 5,000 services. It has not been mended, and its cause is not known.
