# Orders name their targets

## The problem

`rollback web` meant "undo whatever is newest when this arrives". The leader pinned such an order to a rollout as it came in, but only in memory. A tester (a model) killed the controllers while a
rollback waited for permits. The command exited with 5, a colleague shipped the fix, and the repeat under the printed key barred the fix and put every host back on the bad build (CO200).
`abort` and `rollback --secret` did the same (CO203). A rollback during an upload barred the sound build (CN102, CO191), and the dashboard could lift a newer bar than the one that it showed (DB23).

A key cannot help: one that never reached the log holds nothing. Only the caller knows what it saw.

## Options

| Option | Result |
|---|---|
| Send the time at which the order was given, as `ship` does | Not built. A repeat is a new process, which would have to be told that time, and a target says more than a time does. |
| Require the target on the command line too, and ask on a terminal | Not built. It breaks every script with a plain `rollback`, which is the command that people need in a hurry. |
| Let the command work the target out from `history` and `status` | Not built. A bare majority answers neither read, and must still take a rollback. The rules would also exist twice. |
| **Require the target in the API, and add a call that looks it up** | Chosen. The command makes that call once, prints the answer, and sends it with every try. |

## What was built

- `FindTarget` takes an order and answers with its target. The two-minute refusals moved there, so an order that names its target is never judged by the clock.
- The leader refuses an order without a target before the log sees it. A refusal in the log would use up the key, and the complete order could then not have it.
- A receipt keeps its order's target, so a repeat that leaves the target out still gets the first answer.
- With `--key` and no target, a key without an answer is refused: it may be the repeat of a lost try. The refusal prints the whole command.
- A freeze, a pause and a bar have ids, which are digests of their words and their time. The words alone were the first idea, since the dashboard sent those already. But `ann: holiday` can be given twice.
  A stored id would have needed a migration, and a line in each place that freezes a service.
- `rollback --to` names where to go, and that is not enough: a late repeat undoes the fix too. It also names the newest rollout that may go.
- An approval may name a build or a commit, which is what a pipeline knows. Once that release has passed one gate by approval, it must also name the stage. That used to hold for two minutes only.

## A rollback during an upload

An earlier attempt refused for 15 minutes after a registration, and [was undone](bugs/CN102-slow-ship.md): a dead upload blocked rollbacks, and a `ship` that began just after a rollback got that refused.
Both costs have gone. The refusal belongs to the lookup, which is over before any later `ship` begins, and `--rollout` passes it. `ship` registers its build again every 2 s while it uploads, so a killed one counts for 10 s.
The first version had only that timer. The old script for the dead upload waits 8 s, which showed that the advice "interrupt the ship" would not work at once. So an interrupted `ship` now says that it has given up.

A `ship` that is still hashing has told the fleet of no build. A rollback then undoes the rollout that it prints, and that `ship` is refused.

## Mistakes on the way

- For a used key the lookup first answered with the receipt's target, whatever the order named. `pause NEW --key OLD` then reported the old pause as its own success. `repeats.txtar` caught it.
- The lookup first checked only the caller's role, so a deployer was told that the agents' service does not exist instead of being denied. It now shares the order's check.
- Both checks from outside add `--key` to every command, and so were refused. Any script that does the same needs the upgrade step.

## Cost

One more call for a plain order, and one entry in the log every 2 s of an upload by hand. The target of a rollback or an abort is shown before it is durable. If it is then lost, the order is refused.

## What stays

Two people who share one key can still take back each other's `apply` (K6). `--if-version` is the order that names its target there, and it cannot be the default: a pipeline that applies from a fresh machine has no earlier version to name, and looking one up just before sending would guard nothing.

## Tests

`state.TestAnOrderThatWasLostDoesNotHitTheNextTarget` and the others in `lookup_test.go`, `repeats.txtar`, `slow-ship.txtar`, and the rule `wrong-target` of `told`.
