# Tests that changed after 0.5.0

The fixes between 13efac9f and 91c39562 altered or deleted existing tests, checkers, planted bugs and scripts. A reader who had written none of them went through each
removed or altered line. That reader was a model. It asked whether the old test asserted something that has been taken back, and whether the replacement is as strict.

Most changes follow one of four decisions, and are as strict as before: [lost hosts stay in the count](count.md), [nothing is barred without a control](undecided.md),
[rebooted controllers wait for every store](waiting-for-every-store.md), and [the leader never keeps by itself](what-keep-may-conclude.md).

## Weaker than they needed to be, and now stricter

| Where | What it let through | Now |
|---|---|---|
| The explorer's `fixAfterRevert` | An author merges a fix for any build that waits for a person. The excuses for a sound build's bar had gone, but nothing asked why a sound build was left waiting. So the train could have stopped after one accident. | `checkUndecided` demands an earlier stalled try, and repeated accidents on two hosts. |
| `checkDataReplica`, after a move | Any move of a host switched off both bounds of both shards for a permit's life. | A shard is allowed one replica fewer for each host that has left it, and one turn more for each that has joined. |
| `checkDataReplica`, in place of `checkTurn` | A host that stayed down after its turn stopped counting, even in a run without faults. | It counts until it serves, unless there has been a fault. |
| `restartOfLateHosts` | A catch-up could restart any host that any order had selected. One order for all hosts allowed everything. | Each host must have been left out of a restart that succeeded. |
| `TestNoOutageBarsABuildForLastingLong`, "one wave fills the deadline" | It shipped by hand if a person was asked, and passed either way. The wait is right, since the history is LC8's. | It demands the wait, and that it names the command. The other five cases still need nobody. |
| `TestATrialReportsBothOutcomesOrNeither` | The case of a sound commit beside a killed control had gone. | It has both cases, and checks the text. |
| The known bugs LC1 and LD1 | Their folders were deleted, although a form of each remains. | Each has an expected failure again. An `abort` takes a held secret back, and a hotfix's merge undoes a later revert. |

## Weaker, and left so

| Where | What is no longer demanded | Why it stays |
|---|---|---|
| `code-ends-secret` in `lab/told` | A rollback of code may take a new secret from a first wave that has yet to be healthy with it. | The old product refused that rollback. The value may be wrong, and would then keep every host from starting the earlier code. `secret-waits-for-nothing` still demands that it goes out again. P5's page names the case. |
| `canMakeDurable` in the lab's world | Four of five controllers no longer confirm an order without a store. | It follows [M23's fix](bugs/M23-two-fleets-and-forgotten-hosts.md). That is a weaker promise, and not only another test. |
| `TestAStoreThatReturnsShowsThatMostDisksWereOld` | It now kills the leader after the store returns. | The old history ends in the wait for every store. In the new one the store has already answered, and a leader compares each mark once in a term. So only the next leader or a relay's goal shows the loss. |
| `TestAnExclusionEndsThoughItsHostIsBackAtOnce` | Its young leader is 7 s old, and was 1 s. | At 1 s that is CR2's history. An exclusion that comes before a new leader has had time for reports can outlast its host's return. |
| `TestNothingGrowsWithoutBound` | Two minutes pass for each commit. | Commits that a rollback can reach are now kept. The bound without time, 100,000 commits, has no test. |
| The claims in `lab/told` | After a restore, a host with several pins or drains is unknown once one of them is ended. | A goal does not say whose they were. The doubt lasts for the rest of the day, which is longer than it need be. |
| `restarted-unasked` in `lab/told` | It does not count the catch-ups of a restart. | The explorer checks their hosts. Nothing there checks that each gets only one try. |

## Sound

| Where | Why |
|---|---|
| The scripts CR12 to CR14 | They kill the controllers for the copy of their disks, and still cut the power when those go back. All three now end at the wait for the store. What came after is covered by `old-disks-and-a-newer-goal.txtar` and `TestTheLeaderNeverKeepsByItself`. |
| `booted` in the core load's checker | A power cut no longer ends a program that started after that very cut was over. It excuses nothing. |
| Seeds 12 to 18 of `TestDataAndCodeAreBlamedApart` | The first twelve still run under every check. The new ones only supply a turn. |
| `checkDataReplica`, for a host with another shard's index | It serves no replica of its shard, is not counted as one, and is still held to the number of turns. |
| `--take-back`, `--yes`, `--all` and `keep --thaw` in scripts | Each answers a new refusal or wait, and no assertion changed. |
| The deleted known bugs GE21, K6, LC3, LC4, LC8, LD2, OR68, T3, T11, X50 and X71 | Each has a passing test. Those of LC8 and T11 that wanted a bar now want the tries to end. OR68 is a refusal. K6 stays for an older file that is copied over the path that was applied last. |

Some tests give an undecided build three tries, where the rule says two. They had three before it was barred, so they are no looser.

## Not checked

The scripts of fixed bugs were compared with their originals, and not played. Nor were the planted bugs. Tests that are new since 13efac9f were read only where they replace an old one.

## Later changes

Another model, which had written none of them, read the changes to old tests after 91c39562.

| Where | Verdict |
|---|---|
| `try.txtar`, `hotfix.txtar` | They name the new exit code, which is as strict or stricter. |
| `mayStopHealthy`, `no-stop-on-a-guess` | They follow the new default for a rollback behind a lock. The checker asks for the leader's word and for a failed start, and two tests count the hosts. |
| The lab's services | They now forbid that stop, as the old default did. So scenarios and chaos do not play the new default, and only the explorer does. |
| The builder's tests, and the dashboard's dialogs | Only their author's list was read. "Let go" became "unclear", and the dialogs expect the controllers' preview. |
| The script NF4 | It applies an earlier file with `--take-back`. Nobody else has read that change. |
