# Measuring rough days

Version 0.4.0 kept its 30 minutes on the one day that it was tuned for. Before anything was changed for other days, the lab had to
measure them truthfully. This entry says where it did not, and gives the figures that [the planner](planner.md) is compared with.

## What was wrong with the lab

| It did | A real fleet does | Effect |
|---|---|---|
| Charged one build, in one job, for a round. | A round takes two of a builder's two slots. A side that fails beside a success is built again alone, so a round about a broken build takes two build times. The builder's other job waits meanwhile: a probe of 300 s took 598 s. | It flattered. |
| Kept a flaky commit in the source as a fault, until `fixed_after`. | The manual says that one build fails. | With `fixed_after: 310`, nearly every tree from commit 152 of `rough-hour` on failed its first build. That is hundreds of failures where twelve were meant. The flaky commit also hid the crashes of earlier ones. |
| Left out of its percentiles the commits that could never ship. | Their authors wait for ever. | It flattered days that end on a fault. |
| Looked for an outage of builds only as a job began. | A build fails if the outage is on at either end. | Small. |

The second row was found by reading, while a scenario was being taught to draw its flaky commits. It overturns the first diagnosis, which
was that flaky builds do the most harm: they had seemed to take `rough-hour` from 4,360 s to 9,814 s. With twelve single failures, and
with rounds charged in full, the same file takes 4,830 s, and days without any flaky build take nearly as long. The harm comes from finding faults one
after another. **So no figure of 0.4.0's lab for a day with flaky commits can be compared with one of today's.** The old behaviour is a fair,
harsh test of its own, and stays as `every_tree: true`.

With true costs, 0.4.0's rules failed their own test of slow builds, at 2,473 s. It has four builders for six bad commits among 40, and the planner is late there too.
The test was not changed, and is now part of [a known bug](../test/knownbugs/M3).

## The baseline

These are the rules of 0.4.0 (commit 046812aa), with the corrected simulator applied to a checkout of it. Each cell is the slowest 1% in seconds,
from `fleetwave-lab table FILE --seeds 101,102,103`.

| Day | Old simulator, one seed | Seed 101 | 102 | 103 | Builds for each commit | Bad commits reverted |
|---|--:|--:|--:|--:|--:|--:|
| `days/rough` | 9,814 | 4,301 | **5,251** | 4,962 | 2.3 to 2.9 | 0 of 54 |
| `days/rough-steady` | 4,360 | **4,742** | 4,571 | 4,675 | 2.3 to 2.8 | 0 of 54 |
| `days/rough-services` | | 2,993 | 3,318 | **3,639** | 3.0 to 3.6 | 13 of 78 |
| `corvane-day` | 1,564 | **2,009** | 1,886 | 1,997 | 1.4 to 1.5 | 0 of 27 |
| `slow-builds` | 1,465 | 1,658 | 1,538 | **1,679** | 1.4 | 0 of 27 |
| `days/base` | 1,256 | **1,595** | 1,511 | 1,351 | 1.4 to 1.5 | 0 of 15 |
| `days/clustered` | 2,149 | 2,336 | 2,454 | **2,911** | 1.5 to 1.6 | 0 of 15 |
| `days/bad-3` | 2,537 | 3,181 | **3,226** | 3,095 | 2.1 | 0 of 27 |
| `days/builders-20` | 1,872 | 2,174 | 2,263 | **2,338** | 1.5 | 0 of 15 |
| `days/no-bad` | 696 | 690 | **698** | 689 | 1.8 | |
| `bad-day` | | **52** | 52 | 48 | 1.3 to 1.4 | 0 of 18 |

The first two cells of the old simulator are of `rough-hour.yaml`, which is one fixed draw. True costs add 15 to 35% to the days that have bad commits and no flaky ones, and nothing to `no-bad`.
In two runs of `rough-services` all 200 counted hosts ran a bad build. With `every_tree` on the flaky commits of `rough`, 172 of 582 sound commits
had not shipped when the run gave up (seed 1). The runs of `corvane-bad-day` and `corvane-rough-hour` were stopped after nine minutes, and have no figure.

## How long a run takes

`rough-hour` first took over eight minutes. The profile was flat, but for the leader: 46% went on steps every 20 ms, most of which found nothing to do.

| Change | Result |
|---|---|
| Step the leader every 100 ms, and gather its wake-ups for 50 ms, if every bake is 30 s or more | Kept. The first 25 simulated minutes took about 40 s, from 60, on busy cores. |
| Collect garbage at 400% in place of 120% | Taken back. It saved a tenth of the time, but four runs at once reached 14 GB and stalled for minutes. |
| Run the table's days side by side | Kept. A run uses little more than one core. |

What remains is the product's own work for each command, and the hosts' reports.

## Choices

- **Draws are made when a file is read,** and become plain lists of positions. So a history says exactly what was played, and nothing else in the lab knows of draws.
  Behaviours are dealt in turn, and not drawn, so that seeds differ in where the faults are and not in how many there are of each kind.
- **A flaky commit fails the first build that contains it,** whichever tree that is. Tying it to the commit's own tree would have let a planner that skips commits escape it.
- **A commit in many services lands in a repository of each.** One shared repository would be truer, but the lab's model of a branch, and all that checks it, has one service.
  As it is, no service profits from another's revert. The hazards of a shared branch are left to the scripts.
- **Builds that were stopped count as builds.** The table gives those that finished too.
- **The simulator still shows only the latest fault of a tree,** unless one stops the build. A real program would show the earliest to strike.

## With the planner

The same command, on the same seeds, to which nothing was tuned. The planner was still changing, so there are two columns. The second adds the commit "Let a suspect's probe go on, and give
trees fewer builders". Cells list the seeds 101, 102 and 103, and a dash is a run that was not made.

| Day | 0.4.0, worst | Target | Before that commit | With it | Builds for each commit |
|---|--:|--:|--:|--:|--:|
| `days/rough` | 5,251 | 1,500 | 1,461; 1,121; 1,251 | 1,292; 1,204; **2,748** | 1.64 to 1.86 |
| `corvane-rough-hour` | | | 1,312; 1,503; 1,263 | | 1.69 to 1.72 |
| `days/rough-steady` | 4,742 | 1,300 | 1,048; 1,040; - | | 1.6 |
| `days/rough-services` | 3,639 | 1,500 | **1,812**; -; - | | 2.0 |
| `corvane-day` | 2,009 | 1,100 | | 1,033; -; - | 1.4 |
| `slow-builds` | 1,679 | 1,000 | **1,020**; -; - | | 1.4 |
| `days/base` | 1,595 | | 1,020; 1,018; - | | 1.5 |
| `days/clustered` | 2,911 | 1,200 | 1,021; -; - | -; 1,025; 1,053 | 1.5 |
| `days/bad-3` | 3,226 | 1,200 | 1,036; -; - | -; 1,034; 1,044 | 1.6 |
| `days/builders-20` | 2,338 | 1,400 | 1,249; -; - | -; 1,215; **1,483** | 0.9 |
| `days/no-bad` | 698 | no slower | 698; -; - | | 1.4 |
| `bad-day` | 52 | no slower | **55**; -; - | | 1.4 |

In none of these runs was a sound commit held, reverted or overtaken, and no counted host ran a bad build. Only `rough-services` reverted any culprit, 5 of 26.

The 2,748 s came from five bad commits among 16. The round of the first, 207, was stopped after 18 s, and it went back into the line. So the controls of the next two rounds had its fault, and it was
12 minutes until its own next round. Three seeds are evidently too few to bound the worst case of a cluster.
The cause was mended by "Let a probe's failure stand if it cannot be run again". The three seeds then gave 1,292, 1,204 and 1,241 s, and no sound commit took over 1,320 s. That made 103 a seed that had been tuned to, so four new ones were played, 104 to 107. They gave
1,218, 1,184, 1,167 and **1,268** s, with no sound commit over 1,279 s and 1.58 to 1.67 builds for each commit.

A run of `rough` takes about four minutes and 1 to 2 GB. Three of `corvane-rough-hour` at once took 19 minutes on busy cores, and 6 GB. In `rough-services` the checker takes five minutes more, which has not been looked into.

## Against real processes

`rough-hour-small.yaml` was played once on four busy cores, with the seed 101, `deadline_s: 90` and `revert_after_s: 60`.

| Seconds from merge to healthy | Real | Simulated |
|---|--:|--:|
| Median | 75.6 | 72.3 |
| Mean | 81.4 | 77.2 |
| Slowest 1% | 126.0 | 106.9 |
| Builds | 220 | 200 |

Both held the same four commits. Most commits agree within 4 s. The last twenty or so took 17 to 28 s longer in the real run, which is about two rollouts, and the cause was not found. So the simulator is
within 5% in the median, and 15.2% low in the slowest 1%, just outside the 15% that was aimed for. It was not corrected on the strength of one run.

That run was not ok, for two reasons. The checker allows a commit two thirds of the deadline, which at 90 s is under the floor, so the file now has 270. And minutes after the last sound commit had shipped, the computer ran out of
memory and stalled, so that requests failed. `rough-hour-tenth.yaml`, with the whole fleet and all 600 commits, was stopped after 13 minutes on 32 cores, and left no figures.

The small file was played again with the seed 311, before [hearings](hearings.md), on four cores of a computer whose load was over 100. It was ok, and both held the same four commits. But the median was 96 s against the simulator's 79, and the slowest 1% 174 s against 112.
A real build took 33 s in place of 31, a rollout 17 s in place of 15, and a round waited 4 s for its builder. The tail was the commits behind one bad one, whose tree was built a whole build later.
The load makes those figures say little about the simulator. The run also showed why such runs last so long: rounds for reverts went on, one at a time, for 14 minutes after the last merge.

## Other kinds of day

The planner was also played on 20 kinds of day that it had not been tuned to, most with 200 commits. [Its entry](planner.md#what-is-left) has what still misses. One more thing showed in `rough-hour-small`: a held commit
whose fix was live waited through three rounds with other held commits, before it was tried with the fix alone.

## After the second pass

[That pass](planner.md#a-second-pass) and [hearings](hearings.md), at commit 338bea4b, beside the planner as it was at 1047383d. The seeds are 301, 302 and 303, to which nothing was tuned. Each was played once, since a seed
always gives the same day. The times are the slowest 1% in simulated seconds. A dash is a run of the older commit that had not ended after 860 s on 32 shared cores.

| Day | Target | Before | After | Builds for each commit, before | After | Culprits reverted, and the slowest in seconds |
|---|--:|--:|--:|--:|--:|--:|
| `corvane-rough-hour` | 1,500 | -; -; 1,182 | 1,071; 1,113; 1,166 | 1.56 | **1.71 to 1.79** | 8 of 54, 4,476 |
| `days/rough` | 1,500 | 1,114; 1,170; 1,176 | 1,195; 1,103; 1,130 | 1.57 to 1.65 | **1.73 to 1.81** | 8 of 54, 4,346 |
| `days/rough-steady` | 1,300 | 1,030; 1,325; 1,053 | 995; 1,005; 1,039 | 1.52 to 1.57 | 1.56 to 1.59 | 7 of 54, 1,884 |
| `days/rough-services` | 1,500 | 1,573; -; - | 1,148; 1,301; 1,134 | 1.94 | **2.00 to 2.28** | 26 of 78, 4,135 |
| `corvane-day` | 1,100 | -; -; - | 1,067; 1,081; 1,012 | | 1.45 to 1.46 | 27 of 27, 2,514 |
| `slow-builds` | 1,000 | 1,017; 1,029; 1,028 | 930; 920; 933 | 1.42 | 1.34 to 1.37 | 27 of 27, 1,813 |
| `days/base` | reverts in 1,800 | 1,034; 1,020; 1,019 | 937; 927; 910 | 1.41 to 1.43 | 1.34 to 1.37 | 15 of 15, 1,771 |
| `days/clustered` | 1,200 | 1,028; 1,031; 1,046 | 955; 959; 976 | 1.46 to 1.49 | 1.40 to 1.42 | 0 of 15 |
| `days/bad-3` | 1,200 | 1,031; 1,042; 1,032 | 990; 961; 971 | 1.59 to 1.60 | 1.58 to 1.63 | 0 of 27 |
| `days/builders-20` | 1,400 | 1,240; 1,240; 1,247 | 1,155; 1,136; 1,183 | 0.92 | 1.14 to 1.17 | 3 of 15, 2,473 |
| `days/no-bad` | 698 | 709; 745; 709 | **709; 745; 709** | 1.32 | 1.09 to 1.10 | |
| `bad-day` | 52 | 59; 56; 50 | **59; 56;** 50 | 1.29 to 1.45 | 1.29 to 1.45 | 0 of 18 |
| `corvane-bad-day` | no slower | -; -; - | **396; 535; 737** | | **1.72 to 2.17** | 0 of 27 |

Misses are in bold. The older commit reverted two culprits of `rough-services`, and no other. In no run was a sound commit held, reverted or overtaken, no counted host ran a bad build, and no check failed.

- **`rough` is no faster on these seeds,** and now takes more than 1.7 builds for each commit. The gain that two tuning seeds had shown was mostly in their bad luck.
- **The extra builds are probably those of hearings.** With hearings switched off, `rough-services` cut to ten hosts took 1,194 s and 1.65 builds on the seed 200, and reverted 1 culprit of 26.
  With them it took 1,282 s and 2.10 builds, and reverted 11. That was measured too late to act on. A budget of builds for hearings would be the next step.
- **`rough-services` can still miss 1,500 s.** On the tuning seed 201 it took 1,775 s, behind a bad commit that was the first of its branch.
- **`corvane-bad-day` is slower than the 355 to 386 s on record,** which are version 0.2.0's, on other seeds and in the old simulator. Whether this pass or an earlier change did that is not known, and its wide spread has not been looked into.
- **`clustered` and `bad-3` revert nothing.** Their traces were not read. A culprit with more than three later ones on trial has no hearing, which would explain it.
- The targets of `no-bad` and `bad-day` are 0.4.0's figures on the seeds 101 to 103.

## Against 0.4.0, on the same seeds

Three days had seemed slower than 0.4.0, but on other seeds. So the lab of 046812aa played the seeds 301, 302 and 303, unchanged. It charges too little for a round, which flatters it on the bad days. Cells give the slowest 1% in simulated seconds.

| Day | 0.4.0 | 338bea4b |
|---|--:|--:|
| `days/no-bad` | 702; 699; 694 | 709; 745; 709 |
| `bad-day` | 46; 54; 58 | 59; 56; 50 |
| `corvane-bad-day` | 437; 628; 424 | 396; 535; 737 |

- **`no-bad` is 1 to 7% slower.** That is the second bake of each commit, which the planner pays on purpose.
- **`bad-day` differs less between the versions than between the seeds.**
- **`corvane-bad-day` had not been at 386 s in 0.4.0 either.** That figure was 0.2.0's. The mean of the three seeds was 496 s, against 556 s.

### What holds `corvane-bad-day` up

The stores do. A delta grows with the age of its base, and after a culprit the base is old. About a fifth of the uploads then send over half of the 10 GB, in 0.4.0 too, and take 12 s each while a commit comes every 5.8 s.
At times only 11 builds were stored in 150 s. In the run of 737 s, the culprits 256 and 262 came during such a backlog. The trees that would show the first reached the stores one by one, newest first, and the culprit's own took 177 s.
Rounds that had been built then waited up to four minutes for their runs. Such waits also count as build time, so for a while the service was taken to have slow builds, and made probes.

Whether a backlog and a culprit meet is chance. With one rack of four hosts in each region, the same seed gave 433 s. The rules of 0.4.0, with the corrected simulator applied to them, gave 455 s on that, at 1.83 builds for each commit against 1.65.
So no change was found that had made the day slower, but the worst seed is worse than 0.4.0's.

Three changes to the line at the stores were tried on the first 330 commits of that smaller fleet, with the seed 303 and 64 pieces. None was taken. One seed cannot tell these figures apart.

| Change | Slowest 1% | Uploads of over half | Builds begun for each commit |
|---|--:|--:|--:|
| None | 462 | 45 | 3.48 |
| A build that would become the base goes first | 493 | 46 | 3.13 |
| The same, with an interim base after 12 commits in place of 24 | 484 | 45 | 2.86 |
| Trees that look for a fault go in the order of a bisection | 567 | 42 | 2.50 |

A third to three fifths of those builds were stopped, many within seconds. A failing commit is a suspect as soon as its parent is running, so a fault that takes 20 s to show makes one suspect after another, and each begins all later trees again.
What remains to try is to build fewer trees while the stores are behind, and to let a builder choose its base after its wait and not before.

## With a budget

These runs have [the budget for rounds](hearings.md#a-budget), at commit f8204864, and the seeds 701, 702 and 703, to which nothing was tuned. Times are simulated seconds, and misses are in bold.
The last three targets are 0.4.0's worst, on the seeds 301 to 303. One later change, to the search after a failed rollout, is not in these runs, in which no counted host ran a bad build.

| Day | Target | Median | Slowest 1% | Slowest sound commit | Builds for each commit | Culprits reverted, and the slowest |
|---|--:|--:|--:|--:|--:|--:|
| `corvane-rough-hour` | 1,500 | 980; 909; 934 | 1,156; 1,122; 1,291 | 1,196; 1,154; 1,339 | 1.58; 1.60; 1.62 | 0 of 54 |
| `days/rough` | 1,500 | 960; 865; 927 | 1,227; 1,100; 1,278 | 1,255; 1,132; 1,326 | 1.57; 1.59; 1.62 | 0 of 54 |
| `days/rough-steady` | 1,300 | 830; 805; 873 | 1,039; 1,011; 1,062 | 1,066; 1,024; 1,103 | 1.51; 1.58; 1.55 | 0 of 54 |
| `days/rough-services` | 1,500 | 731; 687; 766 | 1,173; 1,222; 1,186 | 1,396; 1,434; 1,249 | **1.83**; **1.97**; **2.10** | 18 of 78, 9,273 |
| `corvane-day` | 1,100 | 779; 746; 772 | 1,019; 1,024; 1,066 | 1,033; 1,067; 1,071 | 1.40; 1.39; 1.45 | 27 of 27, 2,407 |
| `slow-builds` | 1,000 | 742; 724; 758 | 970; 966; 967 | 1,005; 984; 985 | 1.36; 1.35; 1.36 | 27 of 27, 1,791 |
| `days/base` | reverts in 1,800 | 732; 756; 816 | 955; 975; 975 | 970; 985; 983 | 1.36; 1.37; 1.36 | 15 of 15, **1,810** |
| `days/clustered` | 1,200 | 672; 707; 726 | 967; 964; 978 | 988; 979; 981 | 1.41; 1.42; 1.40 | 0 of 15 |
| `days/bad-3` | 1,200 | 677; 669; 703 | 991; 985; 956 | 1,008; 1,000; 975 | 1.67; 1.67; 1.60 | 0 of 27 |
| `days/builders-20` | 1,400 | 900; 909; 916 | 1,114; 1,096; 1,100 | 1,121; 1,102; 1,117 | 1.17; 1.22; 1.13 | 3 of 15, 2,890 |
| `days/no-bad` | 702 | 620; 625; 620 | **711**; 702; **718** | 718; 713; 727 | 1.08; 1.11; 1.10 |  |
| `bad-day` | 58 | 33; 33; 33 | 55; 44; 46 | 56; 46; 49 | 1.49; 1.33; 1.43 | 0 of 18 |
| `corvane-bad-day` | 628 | 254; 236; 248 | 458; 340; 477 | 475; 350; 499 | **2.16**; 1.30; **1.75** | 0 of 27 |

In no run that ended was a sound commit held, reverted or overtaken, and no check failed.

- **The headline has a baseline.** The rules of 0.4.0, with the corrected simulator applied to a checkout of it, played `corvane-rough-hour` on the seed 701. The median was 4,362 s and the slowest 1% 5,835 s, at 2.90 builds for each commit. 487 of 582 sound commits took over 30 minutes.
- **The budget has a price.** `rough` and `corvane-rough-hour` revert no culprit within their runs, where they had reverted 8 of 54. Two runs of `rough-services` went on for over 90 minutes after the last merge, probably waiting for fixed commits to return.
- **`rough-services` still misses 1.7 builds,** since each of eight services may have a round at any time.
- **The worst seed of the rough hour is slower than before,** at 1,291 s against 1,166 s. The seeds differ, and the older code was not run on these, so it is not known whether a change did that. On the seed 302, `rough` went from 1,103 to 1,117 s.
- **On real processes, `slow-day` has a median of 268 s, against 0.4.0's 179 s.** The cause was not looked for.

A first start of the six longest runs was lost when they were paused, and left no figures.
