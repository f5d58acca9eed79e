# What a commit waits for, once stores keep only deltas

**Every figure here is simulated,** with [true costs](simulator.md#true-costs). With them the old design gave `corvane-bad-day` a p50 of 257, 260 and 255 s and a p99 of
428, 601 and 481 s, with 167 to 183 whole uploads (racks of 4 hosts, 128 pieces). [The measurements](measurements-at-0.2.0.md#a-day-with-bad-commits) has the present figures.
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
  with the last two commits before a culprit, 15 s before it could have taken twenty.

## What each rule is worth

Each row turns one rule of `3bd6b97` off, for seeds 1 to 6. Six seeds leave about 5 s of noise in the p99. *Scarce* has 6 groups of canaries in place of 16,
and 4 builders in place of 24, and about 15 s of noise. Every run named its six culprits and no other commit.

| Without | p50 | p99 | Worst p99 | Scarce p99 | |
|---|--:|--:|--:|--:|---|
| Nothing | 208.5 | 270 | 282 | 362 | |
| Any building ahead | 215 | 388 | 410 | | Kept |
| Building ahead at once, so that each commit first fails as it is | 216 | 306 | 319 | | New |
| Building ahead before the parent has passed | 211 | 307 | 321 | | New |
| Leaving out a commit that conflicts | 209 | 271 | 282 | | New. One culprit has a conflict, and the worst time behind it was 281 s against 266. |
| The train's counting on a revert | 209 | 277 | 299 | | New |
| Any waiting of the train (`worthWaiting`) | 208 | 280 | 290 | | Kept |
| 16 connections between the stores | 208 | 283 | 305 | | New |
| Turns at the stores | 211 | 282 | 320 | | Kept |
| Canaries that fetch a build during its upload | 213 | 280 | 308 | | Kept |
| Holding back the canaries' permits before a success | 210 | 269 | 283 | | Kept, for 2 s of the median |
| A group's next run beginning as its last ends | 208.5 | 266 | 278 | 378 | Kept |
| A quarter of the groups kept free of spare work | 209 | 270 | 282 | 385 | Kept |
| Hosts that fetch a build before its revert | 209 | 269 | 288 | 367 | **Removed** |
| A train that waits a little for the prefetched build | 208 | 269 | 281 | 362 | **Removed** |
| The last four together | | | | 398 | |
| The agenda's order below the suspects, leaving newest first | 209 | 265 | 280 | 357 | No gain here |
| Taking a builder off an old commit for the newest | 208 | 270 | 280 | 355 | No gain here |
| Warm builders first | 208 | 267 | 282 | | The simulator's builds take as long on a cold one |
| A revert's wait for the only untried commit (`MayBeFixed`) | 208.5 | 270 | 282 | | A rule of blame, which costs nothing here |

The two rules with no gain stay for now. They are meant for a service that waits for fixes and has long builds, which was not measured. The two rounds of
a trial were not varied: a commit that is built ahead takes 80 s to pass, and the trial is mostly over by then.

What is left is the bound, and about 12 s for hashing, uploading and the canaries' disks. Without bad commits the p99 is 248 s. The slowest commits are those just behind
a program that fails late in its bake, whose trial ends 130 to 160 s after its merge.

**What failed.** My first version built everything ahead but the newest commit, and left `MayBeFixed` alone. That then saw exactly one untried commit
at all times, and no culprit was ever reverted. Building the newest ahead too avoids that, but on a quiet branch it would revert a
culprit whose fix is the only other commit.

**A defect that this found.** Between a conviction and its revert, the stores were told to forget every failed build on top of the culprit. That included one
which had failed *without* it. Its commit then became a suspect that could have no trial, and one run missed that culprit.

## When the base moves

A delta grows by 0.85% of the build for each commit of its base's age. The hosts' build is 9 to 23 commits old while trains run, and 40 when one is held up.
With `every: 10m` it is over 100.

| The base is, for seeds 1 to 6 | p50 | p99 | Share sent |
|---|--:|--:|--:|
| The hosts' build, so it moves with each train | 208 | 269 | 0.14 |
| The same, but every twelfth commit's once it is 12 commits old | 209 | 269 | 0.10 |
| **The same, once it is 24 commits old** | 208.5 | 270 | 0.14 |
| The last, but moving with the prefetched build | 208 | 268 | 0.11 |

So on an ordinary day a nearer base gains nothing. A canary's fetch is bound by the 5 s that its disk takes, and each further base costs every canary
another 5 s. But it matters when trains are rare:

| `every: 10m`, 230 commits, seeds 1 and 2 | Built to ready | Whole uploads | Stores write | p50 | p99 |
|---|--:|--:|--:|--:|--:|
| The hosts' build, with no turns at the stores (seed 1) | 175 | 100 | 0.64 | 620 | 893 |
| The hosts' build | 14.6 | 54 | 0.48 | 519 | 774 |
| **Every twelfth commit's, once that is 24 old** | 5.6 | 0 | 0.18 | 484 | 762 |

We keep the hosts' build until it is 24 commits old, and then use every twelfth commit's. That is derived from the commits' numbers, so the log records nothing
new. A count of commits is crude: a service whose builds share nothing gains nothing by it, and its canaries fetch one more build in twelve. Counting the bytes that were sent would
fit every service, and was not built.

## Turns at the stores stay

I had expected to delete them. On stores of 32 cores they are worth about 12 s, when a revert sets off many builds at once. Stores of 4 cores can barely hash
what arrives. With 230 commits and turns, two seeds then gave a p99 of 367 and 751 s, and the second missed a culprit. Without turns no train left for 15 minutes,
and I ended the run. A nearer base did not prevent that.
