# The planner

## The problem

[Probes](thirty-minutes.md) only said where to look. Each fault was still confirmed by its own tree and its parent's, and no later fault could show until the line had been built again without it.
That is a build and a run for each fault, so ten an hour were the limit. `scenarios/days/rough.yaml` has 18, and twelve flaky builds. With version 0.4.0 its slowest 1% took 5,251 s.

The floor is 625 s. Behind a commit that fails on canaries it is about 1,000 s: a probe, a round and two rollouts. Behind one that does not build it was 1,030 to 1,160 s, because a builder repeated the failed side of a round alone, until [the second pass](#a-second-pass).

## The design

- **A failed probe makes a suspect.** Its round begins at once, in its place on the branch and without the other suspects. If an earlier suspect turns up while the round is being built, it is begun again.
  What a round, a hold and a revert take has not changed. So a probe may be wrong without harm, and none of the rules about misleading probes that an earlier attempt had were needed.
- **One score chooses the trees** (`internal/control/planner`). A tree is worth what it adds to each commit's chance of being in a tree that passes, and old commits count for more.
  It replaced leads, the head's turn, the order of trees that overtake, and the ranking of claims for preemption.
- **A tree's failure is laid on the commits that nothing has proved** (`judge/unproven.go`). If that is only its own, it is a suspect although its parent was never built.
- **Commits share a probe** if builders or canaries cannot keep up. If it fails, each gets a round.
- **Each commit lasts through two bakes** where builds are slow, in its probe or in a tree. A tree could otherwise pass and leave 40 s before the probe of its newest commit failed.
- **A commit that has only failed to build cancels nothing.** Later trees that have it go on, and more are begun in step with the share of such failures that have been accidents. These are *hedges*.
- **A round gets both builds of a builder,** whose youngest job gives way.

## What a flaky build should cost

The day is `rough.yaml` cut to 300 commits and 12 hosts, with nine bad commits, no deaths and `deadline_s: 900`. Cells give the seeds 11 and 12, in simulated seconds. Each row changes one thing in the first.

| Design | p50 | p99 | Builds for each commit |
|---|--:|--:|--:|
| **The round at once, with hedges** | 856, 954 | **1,220, 1,072** | 1.58, 1.68 |
| No new hedges: only the trees under way go on | 897, 956 | 1,286, 1,226 | 1.64, 1.67 |
| No hedges: `InDoubt` is false, and a suspect cancels every tree that has it | 947, 1,004 | 1,286, 1,314 | 1.62, 1.69 |
| The probe is repeated first, and the commit stays in the line meanwhile | 908, 971 | 1,363, 1,327 | 1.57, 1.55 |
| A round shares its builder with another job | 894, 946 | 1,342, 1,280 | 1.58, 1.58 |
| Trees ship without a suspect before it has lost a round | 812, 829 | 1,439, and not within the run | 1.74, 1.76 |

To repeat the probe first is the only design in which an accident costs exactly one build. But a real failure then costs four builds' time, and those make the tail. With the round as the repeat, an accident costs two builds, and later commits little or no time.

The last row is an experiment, in which `judge.Begin` holds a suspect and one pass frees it. It would break P9, and is not offered. It gains 40 to 130 s in the median, and overtook five and seven sound commits.
Those then return at the head, so they became the tail: one took 3,632 s, and seven had not shipped when the run ended. Their return was not tuned.

## What else each change gains

| Change | Day | Before | After |
|---|---|--:|--:|
| A freed commit returns after a head that is being built, and not in it | `rough-steady`, seed 1 | 1,728: the tree of the last 13 commits was begun again and again | Not run again. The other commits had taken at most 1,142 |
| The train knows when a round that only builds will end, and how long rollouts really take | `clustered`, seed 1 | 1,128 | 1,034 |
| A tree that waits for a round does not cover the commits before the suspect | `corvane-day` cut to 330 commits and 18 hosts, seed 1 | 1,125 | 1,048 |
| Probes have a near base and turns of their own at the stores, and there are no interim bases | The same | 1,119 | 1,098 |
| Trees get a seventh of the builders, and the head is built after a lull. A fifth gave 706, but took `rough` to 1.72 builds for each commit | `no-bad`, seed 1 | 735 | 717 |
| A suspect's probe goes on. A suspicion from the line had ended when an earlier commit was left out, and the probe began again | `clustered`, seed 1 | 1,334 | 1,035 |
| A tree that fails beside a built parent has its round at once, and a round that conflicts is planned again | One commit in five needs another, and git misses 30% of those | 4,380 | 1,130 |

These were taken at different steps of the work, on one seed each, and one second can decide which train a tree catches. So differences under 100 s say little.

## Wrong guesses

- *That a tree which fails to build once, although all of its commits have been built, has had an accident.* Two commits can clash. Every later tree then failed once too, and they were repeated from the newest down, for 40 minutes.
- *That the score would get round to every commit, since weights grow with age.* Behind several faults the head's chance was a millionth. `explore --with slow-builds` found a fix that never shipped. The head is now built once any commit has been in no tree for the time of two builds.
- *That commits should share a probe before the canaries are full.* A chance burst then paired a sound commit with a bad one. Its round cost the commits behind it 250 s, where a queue for the canaries would have cost 20.
- *That a round for every failed probe is affordable.* An outage of two minutes fails 40. So a probe that fails among many is repeated, and the stable release is run to see whether there is an incident.

## Reverts

At first no culprit in `base` was reverted within 75 minutes, since its rounds came one after another. [A patch](quick-reverts.patch) that asked for fewer was refused. [Hearings](hearings.md) make them side by side instead.

## Figures

The slowest 1%, in simulated seconds, while the planner was tuned. The fleets were cut to 12 to 20 hosts and nothing died, unless a row says so. [Rough days](rough-days.md) has the whole days, on new seeds.

| Day | Seeds | p99 | Builds begun for each commit |
|---|---|--:|--:|
| `rough`, with its whole fleet and its deaths, on seeds that were not used for tuning | 31, 32, 33 | 1,197, 1,124, 1,145 | 1.60, 1.63, 1.65 |
| `rough-services` | 1 | 1,362 | 1.82, of which 1.47 were finished |
| The same with its whole fleet and its deaths, on a new seed | 21 | **1,518** | 1.90, of which 1.56 were finished |
| `base` | 1 | 1,073 | 1.40 |
| `clustered` | 1, 2, 3 | 1,035, 1,037, 1,066 | 1.37, 1.35, 1.36 |
| `bad-3` | 1 | 1,090 | 1.59 |
| `builders-20` | 1, 11, 12 | 1,234, 1,248, 1,239 | 0.9 |
| `corvane-day`, cut to 330 commits, with the deaths of its leader and its store | 2, 3 | 1,045, 1,032 | |
| `no-bad` | 1 | 717, and 698 with version 0.4.0 on other seeds | 1.32 |
| `bad-day` | 1 to 6 | 44 to 65. Without the planner they were 47 to 66 | 1.29 to 1.41 |
| 200 commits, where every tree with a flaky commit fails its first build | 1 | 1,542 | 1.74 |
| 200 commits, with six groups of canaries | 1 | 1,691 | 1.12 |

`no-bad` pays 40 s for the second bake, and wins half of that back with more trees.

## A second pass

Each figure is the slowest 1% on one seed, so differences under 100 s say little. A day marked * was cut to ten hosts, without the lost rack. Later rows have the changes of earlier ones.

| Change | Day and seed | Before | After |
|---|---|--:|--:|
| If a shared probe fails, trees are built without each of its commits in turn. Those without all of them were thrown away when the sound one was freed | `builders-20`, 103, together with hearings and with less sharing | 1,483 | 1,142 |
| | `rough`*, 200 and 202 | 1,336; 1,102 | 1,332; 1,270. No gain showed |
| **A build that fails in a suspect's first round is repeated on another builder at the same time,** and not afterwards on the same one. It must still fail twice | `rough`*, 200 and 202 | 1,332; 1,270 | 1,132; 1,075 |
| | `base`, 200 | 1,053 | 976 |
| A commit gets no probe while its own tree has a chance of 0.6 | `rough`*, 200 and 202 | 1.73 and 1.69 builds | 1.60 and 1.66 builds, at 1,082 and 1,047 s, with the next two rows |
| | `rough-services`*, 200 and 201 | 1,401; 1,921 | 1,282; 1,775 |
| Services share builders in step with their commits, and not equally. The busiest one's probes had been 400 s late | Not timed alone | | |
| A planned tree on top of a fault no longer ranks its service behind all others. That had left one without probes for 380 s. A round waits up to 30 s for a builder that loses little by it, and later rounds give way to probes | Not timed alone | | |

Tried and not taken:

| Idea | Result |
|---|---|
| Probes only from 10 or 16 commits in the time of a build | Small services then build every tree, and again after each suspect: 1.96 to 2.30 builds for each commit on `rough-services`* |
| Commits share a probe from 60% of the builders, with fewer trees | `rough`* takes 1.44 to 1.46 builds and 1,170 to 1,256 s. `base` takes 1,134 s, and its slowest revert 1,924 s. `rough-services`* still takes 2.0 builds |
| A longer queue at the canaries before commits share a probe | 1,405 s against 1,367 s on `rough`* |
| A sweep of twelve such settings over nine seeds | Every batch ran past its time limit and printed nothing. The settings above were compared on two seeds only |

`explore --with slow-builds` found a suspect that passed a round with its fix, failed again in its own tree, and so cancelled the long run of the fix's tree, for ever. It now stays in a tree that has just passed its round.

## A stall behind a bad first commit

`explore --seed 260040 --with slow-builds,reverts,canaries` never shipped. A service's first commit was bad and on trial, and an outage failed the control of its round, which began an incident.
Nothing is a suspect during an incident, so the commit went back into every tree. There was no stable release to try, so nothing could pass, and only a pass ends an incident.

A first commit now stays a suspect through an incident, once a round has compared it with a later tree. The first attempt only let its earlier failure count. The seed then passed and a directed test did not:
the outage makes every canary doubted, and a failure on doubted hosts is no evidence. So the rule now rests on the round. Six directed cases stalled before it, and pass with it.

## A fault that outlasts its probe

This day has a fifth of the usual times: 120 commits, builds of 60 s and bakes of 8 s. One commit fails after 20 s, so it passes its probe and fails a rollout. Version 0.4.0 had built every tree by then, and only had to run them.
The planner must build them first, and took 15 at a time, which was two builds for a train of 40 commits. After a failed rollout it now takes up to 63.

| Slowest 1%, simulated, for the seeds 1 to 3 | Seconds | Builds for each commit |
|---|--:|--:|
| 0.4.0, in its own simulator | 359; 342; not run | |
| 15 trees at a time | 488; 488; 439 | 1.77 to 1.92 |
| **63 at a time** | 429; 401; 409 | 1.88 to 2.01 |

So it is still about one build slower than 0.4.0. Running the probes again for longer would save that build, but theirs are deleted once they have passed.

## What is left

- `rough-services` keeps every builder busy all the time, and takes about two builds for each commit. Rounds for reverts are a quarter of those, and revert a third of the culprits.
- A bad commit that is the first of its branch has no parent for a control, and cost the commits behind it 1,880 s (`rough-services`*, seed 201).
- A flaky build now costs three builds, of which one is stopped if another succeeds first. The repeat that saves 300 s behind a broken build is begun before anybody knows which it is.
- Commits that fail only together are found one after another, by a search of the line. Three such pairs in 200 commits cost over 2,000 s.
- A held commit that has been fixed may wait long for the round that frees it, since its rounds with other held commits go first.
- Three outages within 15 minutes still cost about 2,100 s.
- With very few builders and many faults, as in [knownbugs/M3](../test/knownbugs/M3), the rounds alone fill the builders. With four builders and the budget, the slowest commit took 1,585, 2,026, 1,441, 2,052 and 2,039 s on the seeds 0 to 4.
  The bug's test has the seed 0, so it now has two builders, with which all five take over 5,600 s.
- A plan costs no more beyond 400 waiting commits. But the judge still walks every waiting commit for each command, and so does the log's encoder. On busy cores one more commit cost the leader
  0.7 ms with 100 waiting, 3.5 ms with 1,000 and 13.5 ms with 5,000.
