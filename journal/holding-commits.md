# Holding commits

Until 0.2.0 nothing after a bad commit shipped until that was fixed or reverted. So one decision had two jobs. It had to be quick, because
everybody waited for it, and sure, because a revert undoes somebody's work. Each wrong revert added a rule to make it surer (head starts,
proofs of order, searches for a fix, last chances), and each rule made it slower or opened another gap.

Now there are two decisions. Leaving a commit out is cheap and is undone by itself, so one lost round is enough. A revert can then wait for
ten minutes of evidence, which outlasts most outages and most authors' fixes. The rules that argued about single seconds are gone.

## The design

`judge.Judge` is a pure function of a branch's record. It walks the commits once and gives each a *tree*: its position, and the earlier commits
that it lacks. Builds, claims and results are keyed by tree. It returns the line and the work that is wanted. `state` stores each commit's
trial, `rollout` deals hosts to a round, and builders make trees by undoing commits.

- **One kind of experiment.** A round builds two trees anew that differ only by the suspect and what needs it. That also covers a spoilt mirror,
  a broken builder and an outage, since each fails the control.
- **Later rounds use the newest passed tree,** so every later commit is tried as a fix without a search.
- **A freed commit returns at the head,** so that no tree which has overtaken it is built again.
- **A trial bars nothing.** On a quiet branch a freed commit's tree has the very hash that failed.
- **Guards** stop the train instead: for `in_order` paths, a possible fix for a rollback, and a revert of something that has shipped.

Rejected: resuming a wave that canaries have cleared, which flips a large fleet to and fro, and landing a reverted commit again by itself,
which can run a migration twice. `rollout.TestHistoriesOfHeldCommits` has the histories that decided these.

## Wrong guesses

- *That the control can be the parent as it is on the branch.* A build command that fetches by commit id fails on any commit that Fleetwave has
  made, and so failed only the suspect. Both sides are now made in the same way.
- *That trying one commit at a time always gets somewhere.* The explorer found faults and fixes so entangled that only the whole branch passes.
  So the oldest held commit also has rounds with everything.
- *That a commit which fails alone is a culprit.* It may be a fix that does not work without the commit that it mends. It is not named while
  it lacks an earlier commit, and two held commits are tried together before either is reverted.
- *That every commit which fails beside a passed parent is a suspect.* In an outage that is all of them. One at a time is compared with a parent.
- *That a tree which fails when a freed commit returns in it accuses that commit.* On a bad head it was suspected and cleared for ever. The head
  is now tried without it first.

## Figures

`fleetwave-lab sim scenarios/bad-day.yaml`, seed 1, from merge to healthy: p50 31 s and p99 46 s, against a floor of 30 s. All six bad commits
were held and no other, and their fixes came before any revert. 52 of the uploads were whole builds, which has not been looked into.

Real processes on 32 idle cores (AMD EPYC), in turn with 0.2.0. The day is `bad-day` cut to 105 commits, of which 14 crashes at its start, 38 does not build and 61 crashes after 3 s.
The seeds 7101 to 7103 had not been used before. The whole day has not been timed on real processes.

| | p50, s | p99, s | Bad commits |
|---|---|---|---|
| 0.2.0 | stopped, 41.5, 40.3 | stopped, 62.2, 59.5 | All three reverted |
| `31fb9b8a` | 31.8, 33.3, 33.2 | 44.4, 42.4, 43.5 | All three held, and fixed before any revert |

The first run of 0.2.0 was stopped at a limit of 330 s, and its output was not kept. No request failed in the others. Holding took 16 to 18 rollouts against 11 or 12, and the
whole run 1.3 times the processor time.

## What is left

- Where no commit may be held, a bad one whose parent does not build is not named (X31).
- Hosts still answer the dated challenges of 0.2.0, which no newer controller asks.
- Each event walks all waiting commits.
- A conviction bars no build, since losing on canaries should bar nothing. P5, as it was agreed, still says that a trial's conviction does. One of the two must change.
- Trees are not pushed as branches, so a team's own CI cannot build them.
