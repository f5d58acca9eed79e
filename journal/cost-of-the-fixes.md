# What the fixes since 0.3.0 cost in time

**The question.** Hundreds of fixes added waits, checks and records. Each page in [bugs](bugs) says what its fix costs, but nearly none was timed.

**The method.** a4cc6e51 (0.3.0) and 063384c9 ran in turn, three times each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Each used its own lab.
The day is `bad-day` cut to 105 commits, [as before](holding-commits.md#figures), with the new seeds 90411 to 90413. Six whole days would have taken longer than the machine could be had. Nothing was tuned.

| Seconds | 0.3.0 | 063384c9 |
|---|---|---|
| `nine-regions`, until every host has the build | 20.82, 19.01, 18.91 | 19.68, 19.08, 18.92 |
| `nine-regions`, until the success | 23.47, 20.02, 20.18 | 20.35, 20.13, 19.91 |
| The day, from merge to healthy, median | 31.83, 33.09, 32.01 | 33.72, 33.10, 33.10 |
| The day, slowest 1% | 43.79, 45.54, 45.51 | 45.70, 44.72, 45.01 |
| Processor time of both together | 3,676, 3,167, 3,172 | 3,367, 3,269, 3,426 |

Every run was `ok`, no request failed, and the three bad commits were held and no other. The first run of 0.3.0 was the machine's first, and its processors waited longest for their host.
An earlier trial of `nine-regions` alone, at 7077bdf8, had that slow first run too: 21.85, 19.31 and 19.33 s for 0.3.0, against 19.22, 19.21 and 19.00 s.

**What follows.** Moving a build takes as long as it did. The day's median commit is about a second slower, and was no faster in any pair. Processor time is 3% and 8% higher in the two later pairs.
Three runs cannot tell either from noise with any confidence.

**What these scenarios do not show.** Their programs keep no data, and nobody restores anything. So they meet none of the costs in availability: a switch that pauses for files in a home, a host that waits for a saving program, or an order that is refused until `keep`.
