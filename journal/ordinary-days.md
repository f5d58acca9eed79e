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

The model is told of each entry of the log, with what the API would show after it. That gives it the order in which orders took effect, without a search. It also means that it cannot
yet judge real processes, where that order must come from the audit record, or from giving one order at a time.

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

## The loopholes in the older checks

| | Now |
|---|---|
| K58 | A version whose rollout was lost in a restore is excused only while it is the goal, and only that one success goes uncounted. The allowance for rollouts of secrets is still granted for each version. |
| K59 | Only an earlier success lets an order skip the rules about commits that are left out. |
| K60, K63 | Code and secrets may pass a gate apart only in a fallback, or in a release that a rollback or a verdict has left in place. A first try tied that to one stage, and was wrong: such a release can go on through the next gate. On an ordinary day, a secret that was rolled back may never return. |
| K61 | The odd seeds have `going-back`. To draw it would have changed every recorded seed. The test of the first 160 seeds leaves it out, and so plays what it did before. |
| K62 | Ordinary days have `hold`, `free`, `rollback --stop-first` and `Depends-On`. They still lack `in_order`. |

A run of the lab is also no longer `ok` if a sound commit took over 30 minutes. With builds of five minutes and 6 bad commits among 40, 23 of the 34 sound ones are late (M3).
