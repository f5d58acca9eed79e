# Ordinary days, and a model of what operators were told

## The problem

At a4cc6e51 `explore` passed 1,499 of 1,500 seeds, and the checks from outside 158 of 160 scenarios. Testers, which were models, then reproduced over 300 bugs there.
Most needed no fault, only ordinary orders in an unusual sequence. The checks varied faults and hardly orders, and several asked the product what was right.

## The options

| Option | Outcome |
|---|---|
| More orders in `explore`'s storms | Not tried again. An earlier generator of holds was thrown away (K62). A storm draws its orders and its delays from one source of chance, so leaving out an order changes all that follows, and nothing can be shrunk. Its checker reads the product's records. |
| A model that predicts every answer | Rejected without a try. It would be a second copy of the rules, and each new refusal would break it. |
| A model that takes each answer as given, and checks what follows from it | Chosen. A refusal is always allowed, but must change nothing. To keep a fleet that refuses everything from passing, each day ends with an evening in which the branch must reach every host. |

A day is a list of steps that are plain data. A step says "the second newest rollout", and not an id, so any part of a day can be played. Shrinking removes runs of steps, and then makes each
remaining step plain. Each seed leaves out half of the acts, so that the rest meet more often.

The model is told of each entry of the log, with what the API would show after it. That gives it the order in which orders took effect, without a search. On [real processes](#on-real-processes) that order
comes from giving one order at a time.

## What it sees on a4cc6e51

The packages `told`, `day`, `explore` and `world` were copied onto that commit. Four request fields and one field of a view that it lacks were taken out, and the check before a thaw.
No step of any tester's script is in the generator. A day stops at its first violation, so rules that had been seen were switched off for later runs.

| Family of causes | Rule | First seed |
|---|---|--:|
| 1. Secret versions | `held-secret-ships` | 5 |
| 2. The fate of settings | `held-setting-ships`, `removed-setting-returns` | 13, 295 |
| 3. Earlier releases | `fallback-moves`, `barred-build-returns`, `rollback-moves-data` | 0, 5, 10 |
| 4. Orders' targets | `two-orders-do-more` | 30 |
| 5. Keys | `key-confirms-another-order` | 126 |
| 7 and 15. Contents, and reports | `falsely-not-live` | 26 |
| 7 or 8. Holds | `held-commit-ships` | 19 |

These days were not read one by one, so the family is that of the rule. In 400 seeds no rule of families 6 (rollouts without bytes), 9 (the copy of the branch) or 10 (restores) was the first to break.

Those three were looked for later, with all other rules switched off. Each of these days was read.

| Family | Where | Seed | What happened |
|---|---|--:|---|
| 6. Rollouts without bytes | Virtual time, among the days with an `abort` | 184 | It shrank to `apply`, a killed `ship` and its `abort`, which rejected the settings. That is BY1, as in GE6. |
| 10. Restores | The same search | 187 | It shrank to five steps. Between a restore and `keep`, a secret that hosts used was deleted, and a confirmed setting was then shown as rejected. That is GE5. |
| 9. The copy of the branch | Real processes, in one of the first six days | 2 | `where` called a commit live that `git revert --reference` had undone, while one host of three had it. That is TR12. |

The evidence for family 9 is weaker than the rest. Authors spell every other revert and `Depends-On` in a second way, and those two ways were chosen with TR12 and TR9 in mind. The seeds were picked for having the acts early.
The rule that was written for family 10, `restore-moves-hosts`, broke on none of the days with a restore among the first 800 seeds. The stand-in for `keep` is always given the true last goal.
The rule for a killed `ship` on real processes has not been seen to fire either. In one of two days the client died before its order, and in the other a later `ship` overtook the stuck rollout 14 s before its deadline.

## On real processes

`chaos --day` plays the same days with the same model. It adds the real builder and git, the controller's API, real backups, `keep`'s asking of hosts, and what programs really get.
The model wants a view after each entry of the log, and from outside there is none.

| Option | Outcome |
|---|---|
| Replay the controllers' log into a second state | Rejected without a try. It reads the product's own files, which virtual time already covers. |
| Give orders only while the fleet stands still | Rejected without a try. No order would meet a rollout. |
| Send one order at a time, read a view before and after it, and drop the rules that need the exact sequence from the view after it | Chosen. Seven rules are dropped there, and six of them are still judged on every other view. |

A false alarm remains possible, if the fleet takes a step in the moment between a view and an order. REAL_DAYS CI plays no such day, since each takes five minutes.

## Wrong guesses

Each of these made the model complain of a fleet that was right.

- **"No rollout appears before `keep` has been confirmed."** 8 of the first 40 days broke that. `keep` puts the lost successes back on record. Those have ended, or are what hosts had already.
- **"A held secret stops being held once a build has carried it."** If that build fails, the secret waits for the next, as the manual says. The day shrank to two steps.
- **"`apply` with and without `--take-back` are different orders."** The flag only says when to refuse. The second order's file had been applied, so its answer was true.
- **"No rollout brings a value that the newest file lacks."** If the newest file is rejected, an earlier one that had succeeded, and was only withdrawn with a build, is due again. That can give a secret back to a program
  after the rejected file had taken it away. It follows from "a rejected change stays out", but may surprise.
- **A rule that a force push back to an earlier commit moves no host** was written and taken out before it ran. The builder decides that, and the simulated world has a stand-in for the builder. It needs real git.

## What it has found

[GE1](bugs/GE1-where-forgets-live-commits-after-a-restore.md), [GE2](bugs/GE2-a-rejected-secret-is-not-shown-as-one.md) and [GE3](bugs/GE3-keep-withdraws-a-success-that-stood.md). All three need a restore.
Of the seeds from 100 to 399, nine more break a rule: 184, 187, 207, 222, 250, 272, 289, 292 and 329. Five have been shrunk, and have no test yet:

| Seed | What is left of the day | |
|--:|---|---|
| 207 | `ship --build` of a commit's build, just before its builder reports it. A `hold` of that commit is then confirmed, and the commit ships. | GE4 |
| 187 | Between a restore and `keep`, `secret delete` removes a secret that hosts use. | GE5 |
| 184 | A ship whose bytes never come overtakes new settings. Its `abort` rejects those, although no wave had opened. | GE6 |
| 329 | The rollback of settings in a later stage withdraws a newer build too, and does not bar it. | Perhaps intended |
| 250 | The second of two `rollback --stop-first` answers with another rollout, and undoes nothing. | The model is wrong |

A day takes about 1.4 s of one core, and shrinking one takes from seconds to a few minutes.

Later, 500 new seeds at 857423b8 had one violation, and 300 more, some fixes on, had three.

| Seed | What is left of the day | |
|--:|---|---|
| 4010020 | After a restore, `where` misses a commit that every host serves, under a tip that a force push has dropped. | GE20 |
| 4030123 | A `hold` between a restore and `keep` is confirmed, and the commit ships. | GE22 |
| 4030281 | A `ship` of the stable build overtakes the last bake of held settings, and takes them along. | GE23 |
| 4030222 | The repeat of a `secret set` arrives just after a restore, and makes the same version again. | The model was wrong |

The three bugs were then shown on real processes. So was GE21, which `chaos --mixed` found with seed 40103: after a restore, a tip that does not build holds the sound commits before it up.
No day could have found that, since the model asks only in the evening whether commits arrive.

## The loopholes in the older checks

| | Now |
|---|---|
| K58 | A version whose rollout was lost in a restore is excused only while it is the goal, and only that one success goes uncounted. The allowance for rollouts of secrets is still granted for each version. |
| K59 | Only an earlier success lets an order skip the rules about commits that are left out. |
| K60, K63 | Code and secrets may pass a gate apart only in a fallback, or in a release that a rollback or a verdict has left in place. A first try tied that to one stage, and was wrong: such a release can go on through the next gate. On an ordinary day, a secret that was rolled back may never return. |
| K61 | The odd seeds have `going-back`. To draw it would have changed every recorded seed. The test of the first 160 seeds leaves it out, and so plays what it did before. |
| K62 | Ordinary days have `hold`, `free`, `rollback --stop-first` and `Depends-On`. They still lack `in_order`. |
| K64 | The test now requires that the stored service says it will revert after ten minutes, before its file is applied again. Once, for 0.2.0's data, it waited those minutes in place of the `apply`, and the commit was reverted. A first try moved the wall clock on while the controllers were down, which rightly does not count. |
| K65 | Not closed. `explore` draws a `revert_after` of 0, 5 or 20 s and holds each revert to a whole trial, but nothing tests head starts or the order of starts. |
| K66 | Not closed. INCIDENTS |
| K67 | Not closed. The default of `looks_back` is in the manual now, but no scenario tests it. `clockRun` is still dropped from all records of an upgrade. |
| K68 | The builder's tests run their builds without `set +e`, but for four scripts that let a command fail on purpose. Real days give a plain `keep`. Most promises since 0.2.0 still have no judge from outside. |
| K69 | The drain of a program that dies as it is adopted has a test, which fails if that code is taken out. The fallback to the proxy as root without Multipath TCP has none, and the rest has still only been read. |
| K70 | Not closed. |

A run of the lab is also no longer `ok` if a sound commit took over 30 minutes. With builds of five minutes and 6 bad commits among 40, 23 of the 34 sound ones are late (M3).

## Two planted bugs that were missed

| Bug | Why | Now |
|---|---|---|
| `leave-the-pieces-unsynced` | The hosts did lose their last good build. But the one before it had reached the disk, and the checker let a cut-off host start any earlier success. | A new rule, which faults that same history. It judges only a host whose first faults are the cut and the loss of power. |
| `trim-the-canary-bake` | It changed nothing. The canaries' own proofs still asked for the whole bake. | It shortens those too, and is caught. |

A search in virtual time now ends at its first violation. To play all 200 seeds took about nine minutes of one core for each such bug.
