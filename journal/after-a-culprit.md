# What a commit waits for, once stores keep only deltas

**Every figure here is simulated,** with [true costs](simulator.md#true-costs). With them the old design gave `corvane-bad-day` a p50 of @@OLD@@.
The bound is 234 s: a commit that just misses a train needs that with no fault and no cost.

Unless a table says otherwise, its runs are of the first 330 commits, which have six culprits, on one rack of four hosts in each region, with all the
canaries. It gives the mean over the seeds, and each seed's p99.

    bin/fleetwave-lab sim FILE --seed N --delta-pieces 192 --out DIR

## The link between the stores

With one base, the faster encoder and stores that keep links, I expected that builders need no longer take turns at the stores. Without turns, builds
took 34 s to become ready. No core and no disk was busy, but the second store received exactly 2.8 Gbit/s. A link had seven connections across 80 ms,
which suits a host. Every build crosses this one, and a delta of a fifth of 10 GB every 5.8 s fills it. A link between two stores may now have 16.

| Half the canaries, 96 pieces, no turns, seeds 1 to 4 | Built to ready | p50 | p99 |
|---|--:|--:|---|
| Seven connections | 33.6 | 253 | 483, 540, 596, and one run that did not end |
| **16 between stores** | 7.3 | 232 | 295, 352, 310, 377 |
| 16 on every link of a store | 10.7 | 247 | 302, 569, 304, 308 |

## Behind a culprit

Three commits in ten are merged on top of a fault. Each was built and tried as it was, failed, and only then was built without the suspect. That cost
it 30 to 60 s, and kept the canaries busy with builds that were bound to fail. Four things changed:

- **Once a second commit has failed, the later ones are built ahead at once.** One failure is not enough, since it may be an accident, and builds that are
  made ahead cannot ship. The newest commit is still tried as it is, and so is every commit that comes after the trial should have ended. Otherwise
  a fix would never be seen, where a revert is refused or has to be approved.
- **That does not wait for the parent's pass.** The trial still does.
- **A commit that conflicts with the suspect is left out with it,** as the revert will take it too. Before, no later commit could be built ahead.
- **The train counts on the revert.** A trial's rounds take about as long as the failure did, so its end is known in advance. The train used to leave
  with the last two commits before a culprit, 15 s before it could have taken twenty. Hosts may also fetch such a build before the revert.

@@ABLATION@@

**What failed.** My first version built everything ahead but the newest commit, and left `MayBeFixed` alone. That then saw exactly one untried commit
at all times, and no culprit was ever reverted. Building the newest ahead too was as fast as the present rule, but on a quiet branch it would revert a
culprit whose fix is the only other commit.

**A defect that this found.** Between a conviction and its revert, the stores were told to forget every failed build on top of the culprit. That included one
which had failed *without* it. Its commit then became a suspect that could have no trial, and one run in about thirty missed that culprit.

## When the base moves

A delta grows by 0.85% of the build for each commit of its base's age. The hosts' build is 9 to 23 commits old while trains run, and 40 when one is held up.
With `every: 10m` it is over 100.

| The base is | p50 | p99 | Share sent |
|---|--:|---|--:|
| The hosts' build | 208 | 260, 277, 268, 258 | 0.15 |
| The same, or every twelfth commit's once that is 12 commits newer | 211 | 267, 280, 269, and 409 with the defect above | 0.11 |
| The prefetched build, or else one every 16 commits (an earlier version of the rules; without it, 274, 277, 267) | 209 | 256, 279, 275 | 0.09 |

So on an ordinary day a nearer base gains nothing. A canary's fetch is bound by the 5 s that its disk takes, and each further base costs every canary
another 5 s. But it matters when trains are rare:

| `every: 10m`, 230 commits, seed 1 | Built to ready | Whole uploads | Stores write | p50 | p99 |
|---|--:|--:|--:|--:|--:|
| The hosts' build, no turns | 175 | 100 | 0.64 | 620 | 893 |
| The hosts' build, with turns | 16.6 | 61 | 0.47 | 515 | 768 |
| A new base every 16 commits, no turns | 4.4 | 0 | 0.16 | 507 | 755 |

We keep the hosts' build until it is 24 commits old, and then use every twelfth commit's. That is derived from the commits' numbers, so the log records nothing
new. A count of commits is crude: a service whose builds share nothing gains nothing by it, and its canaries fetch one more build in twelve. Counting the bytes that were sent would
fit every service, and was not built.

## Turns at the stores stay

On stores of 32 cores they make no difference now. On stores of 4 cores, with 230 commits, they gave a p50 of 218 s and a p99 of 360 s. Without them no train left for
15 minutes, and I ended the run. A nearer base did not prevent that.
