# `keep` resumes no rollout

**The problem.** After a restore, `keep` rebuilt a running rollout from the hosts' last goal. A goal lacks the rollout's count, baseline, author and turns, so each was guessed, and each guess had a bug:

| Id | The guess | Its effect |
|---|---|---|
| OP95 | It began at `keep`. | A bad build was compared with itself. |
| OP97 | It counted the hosts on record at `keep`. | A success left a host uncounted. |
| OP99 | Its release needed no place in the first stage. | A bad build could not be rolled back. |
| OP100 | An operator had started it. | An abort froze nothing, and the train sent it out again. |
| OP91 | No host was in its turn. | Twice `max_unavailable` hosts were down. |
| OP98 | A gap in the sequences shows lost releases. | A rollback went to a deleted service's build. |

**Options.**

1. Carry more of the rollout in the goal. That had been done for its pause, its policy and a digest of its comparisons, and each step showed the next thing that was missing.
2. End the rollout, and thaw. In a spike, the train sent the same commit out again at once, under a policy that may be older than the operator's.
3. End it, bar nothing, and leave the service frozen. This was chosen. It deleted `adoptRollout`, `adoptWaves`, `recoverPause` and the file for lost policies.

A rollout that is in the backup ends too, even if the goal has not changed since, because its pause or its verdict may be lost. Only when the controllers' own log is shown to lack no goal does a rollout go on.

**Hosts in mid-switch.** The plan was for `keep` to wait until no host is switching. But hosts get no permit before `keep`, and a host that is down for another reason looks the same, so that wait might never end. Instead every host of the stage waits for a turn again. The leader already counts a waiting host that reports and is not healthy against the bound, and a silent one not at all. So the order is taken at once, and no further host moves until there is room. A host that has fallen silent in its turn is not counted: counting it let one dead host stop a rollback (CO220).

**What I got wrong at first.** Ending the rollout before the settings were reconciled marked its changes as rejected, although nobody had objected to them. They now wait, and go out after the thaw. A secret whose value the restore has lost is the exception.
And since `keep` now moves hosts, a backup from before `max_unavailable` was set would have moved them all at once. The goal therefore still carries those bounds, and nothing else of the policy.

**Cost.** The interrupted release must be shipped again. If it was a service's first, its hosts stop the program, as after an abort. This reverses the fix of SE41, which now checks the record and the freeze. The script of OP92, about the ending of a rollout that had been taken over, is gone.

**Shown by** `state/interrupted_test.go`, `TestKeepGivesNoTurnWhileTheBoundIsFilledByAHostInMidSwitch`, and the scripts of the six ids on real processes, once each.
