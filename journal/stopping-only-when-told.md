# A healthy program is stopped early only when somebody has said so

## The problem

After a rollback, the previous build may fail to start beside the bad one. Either the bad program holds something, such as a lock, or it has migrated a database. A stop cures the first, and in the second leaves nothing serving.

The leader used to [find out by experiment](keeping-a-healthy-program.md): it had other hosts start the previous build afresh, and then let the keepers stop, a few at first. A tester (a model) gave each region its own database.
The start succeeded elsewhere, the host stopped its healthy program, and it served nothing (K25, M2). Preferring witnesses of the same region only moved the fault to racks.

## Options

| Option | Result |
|---|---|
| Witnesses that are nearer still | No other host shares everything with the keeper, so a form of the bug always remains. |
| Stop, and start the bad program again if that did not help | A rollback is final, so the bad build may not start again. |
| A key that stops the program only after a start beside it has failed | Not built. It stops in vain in just the same cases, and needs a new field that older agents ignore. |
| **A key that does what `rollback --stop-first` does, for every rollback** | Chosen. `rollout.stop_first_on_rollback` only sets the field of the goal that the order sets, so agents needed no change. |

The key is in `rollout`, and not in `run`, so it takes effect when it is applied. That helps hosts which are stuck already.
The first version covered every release up to the newest. A slow host that is still on an earlier success can take that for rolled back, so it now reaches only as far as the newest rollout that was undone.

The inquiries, the spare programs and their proofs are deleted, which is about 250 lines.

## Cost

Without the key, a program that holds a lock now serves on after the rollback of an early wave too, until the order is given (K24, M1). `status`, `doctor` and an alert say so, and give the command.
With the key, every rollback has a gap of one start on each host.

## A host that reaches a controller

A host with nothing healthy counts as cut off after 6 s, and then starts its last good build without a permit. If its relays have been replaced, it asks the controllers for new ones, but it did not wait for the answer (CO25).
The call also gave each controller only 1.5 s to connect, one after another, so a distant controller was never reached at all.

The search now asks the controllers side by side, and follows each call as it does a relay's: 3 s to accept, 3 s for the handshake, and then 10 s to answer. From a finished handshake on, the host waits for that answer and for the relays in it, up to 30 s in all.
A controller that is silent, frozen or without a leader costs nothing, since its 3 s end before the 6 s do.

"Never cut off once a controller has answered" was considered, and is wrong. Without a majority, or with every relay down, no permit would come, and the host would stay down although it is promised its last good build.
So a host that reaches the leader but no relay can still start a build that was barred while it was off. To close that, controllers would have to give hosts their goals directly, which was not built.

## Tests

`rollback-in-the-way.txtar`, `state.TestAFileCanHaveEveryRollbackStopFirst`, the transcript `keeping.txt`, and `reconcile.TestASearchThatHasReachedAControllerWaitsForItAndForItsRelays`.
`explore` allows the stop of a healthy program only under the key, and the planted bug `stop-on-a-guess` shows that it notices.
