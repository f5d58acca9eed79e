# Probes

## The problem

With builds of five minutes and a commit every 5.8 s, a fault is found a build after it is merged, and hides every later one until the line has been rebuilt without it. At 1.5% the faults come about as fast as that.
Version 0.1.1 had a p99 of 5,235 s on `scenarios/slow-builds.yaml`.

## The design

A commit that joins the line behind 0.35 expected faults gets a probe: itself on the newest passed tree, with the earlier commits in its files if git needs those. A failed probe makes a suspect, and the usual round decides.
So a probe can be wrong without harm, and the rules for holds and reverts did not change. The choice is recorded with the commit, since the distance to the base shrinks while the probe is being built.

Of such commits only every fourth has its own tree built. The order of work stands in for a score: first rounds, then every sixteenth tree and the newest with no open probe, then probes from the oldest, then the other trees,
and last those with over 1.2 expected faults. That takes 1.3 builds for each commit.

Not built: probes of several commits at once, which would help with fewer builders; probes for a team's own CI; incremental builds of probes.

## Wrong guesses

| Guess | What happened |
|---|---|
| A probe that does not build is a suspect. | Where 4% of commits need another unseen by git, each false one costs everybody a build. Once one has been false, the line must break at the same place too. |
| A conflict is bisected like a failure. | Git finds it at once, but every tree before it stayed urgent for five minutes, and no probe got a builder. The run had not ended after two hours. Now only the parent is tried. |
| A freed commit clears all later failures, as in the line. | It cleared two true suspects, whose probes' builds had been collected. |
| A first round can wait for its end. | If an earlier suspect turns up, its control is doomed. It is begun again at once, in step with the line. |
| The newest tree goes first, as on a quick branch. | After a suspect, the trees that could pass waited behind 25 that could not. |

For a while all rounds of named culprits went after the probes. With few builders they then never came, and `push-races-a-revert` reverted nothing. Now only rounds of two held commits do. The figures below are from before that. After it, the first two rows gave 907 and 1,402 s on seed 1.

## The leader's work

The simulator took 30 s for the first 17 minutes of `slow-builds`, and got slower from there. With the changes below it did 24 minutes in that time, before there were probes. Shares are of the whole process, in `sim` or in `incidents`.

| Cost | Before | After |
|---|--:|--:|
| Hashing every claimed tree whenever a builder extended a claim | 29% | under 4% |
| A dry run at every step of a wait for permits, and comparing goals | 22% | 9% |
| Deciding a tick with a full history, which read the audit record by reflection | | 0.3 ms |

The routine commands no longer encode the commits that shipped long ago. Each command still walks the waiting commits, three or four times, so the work is not independent of the queue. That is now 12%, and the profile is flat.

## Figures

Simulated, in seconds from merge to healthy. In each run every bad commit was held, and no other.

| Scenario | Seeds | Floor | p99 | Builds for each commit |
|---|---|--:|--:|--:|
| `slow-builds` | 1 to 3 | 625 | 908, 924, 909 | 1.3 |
| Its first 240 commits, every 20th bad, with `needs_percent: 20` | 1 | 625 | 1,364 | 1.4 |
| The same with all 600, in which it falls behind once the fixes begin to come | 1 | 625 | **3,012** | 1.5 |
| The same fleet with the faults of `corvane-day`, of which one shows late | 1 | 625 | 1,407 | 1.3 |
| `longer-build` | 1 to 3 | 445 | 534, 555, 555 | 1.3 |
| `bad-day`, which gets no probe | 1 | 30 | 50, as without this change | 1.0 |
| `corvane-bad-day` with 2 MB, 18 hosts and half of its canaries | 1 | | 241 | 1.1 |
| `corvane-day`, with `--delta-pieces 8`, before the last four guesses above were mended | 1 | 625 | **3,220** | 1.0 |
| `corvane-day` with 18 hosts and no reboots, with `--delta-pieces 16` | 1 | 625 | **1,954** | 1.2 |

The rows were taken at different steps of the work. The machine was too busy to time anything on real processes. There a day of 70 commits with builds of 40 s had probes, held its three bad commits
and no other, and broke no promise.

**With 10 GB the promise is still missed.** Bytes make the difference, and the model of the decisions had none. Probes were first uploaded against an interim base some 70 commits ahead of theirs, and waited five minutes for
a turn. Such commits are no longer made bases. The wait is then about 20 s, in runs that also had finer pieces. What remains:

- While a store is dead, the wait is two to three minutes. Two builds stayed unready for all that time, and probably kept their turns.
- A canary run takes up to twice its bake and start, probably for the fetch over the thinnest link.
- The fault that shows late costs a rollout, a long run and a rebuild, one after the other.

[An ordinary day](an-ordinary-day.md) has what was done about these.

## Interim bases, again

Making no interim base of a commit that needs a probe failed `TestTheBaseMovesOnWhileNoTrainLeaves`, where no probe is ever built. The rule now applies only while some commit in the line has a probe's build.
The figures above were not measured again. The first probes of a burst can still be uploaded against a distant base, and the rule has no test of its own.
