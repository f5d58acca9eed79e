# X1. A rollback that was shown and then lost changed its cause, and lost its bar

## How it showed

A bare majority that reached no store took a rollback, and showed it at the deadline as ordered by an operator, with its bar. A disk was
then lost. The next leader ended the rollout as out of time, and barred nothing.

## Cause

Any rollback was shown at the deadline, but only the deadline's own could be repeated by a leader that lacked the entry. To replace the
ending at that moment is not enough: the first entry may be durable without the leader's knowing, and a later leader would show it.

## Fix

A rollback takes effect as before, with one entry, but its ending is *provisional* and is shown to nobody. A second entry settles it.

- Under a durable intent, that entry confirms the ending. Like a success, it then cannot be lost.
- If the deadline has passed and no intent can be had, the ending gives way to the repeatable one. The bar and the freeze stand, but the
  service's record is not shown until they are durable.
- A leader that may have lost entries treats a provisional ending as it treats a running rollout: if it is out of time, it gives way.

This holds for every cause: an order, an abort, a verdict, a newer rollout and the deletion of the service.

## Cost

By reasoning: hosts are told of a rollback no later than before. People see it about five round trips later, and it takes three more small entries.
An intent is open for a few round trips at each rollback, as at each success. An ordered rollback that cannot be confirmed by the deadline is recorded
as out of time, and only the bar and the audit log say who ordered it. Until it is durable, `watch` answers, but `status` and `history` do not.

The log has a new command, `SettleEnding`, and a service's record has two more fields. Endings from version 0.1.0 are final.

## Tests

`rollout/provisional_test.go` ends a rollout in five ways, loses durability at each of the next steps, and restarts from every log that a controller could have.
`explore` no longer allows an ending that was shown before it was durable to come back in other words.

Two tests required that a service is shown with a bar that is not durable. `TestALeaderThatIsStuckTakesARollback` now requires that the ending is shown
and the bar is not. `TestALeaderThatWasFrozenShowsNothingNotDurableUntilAMajorityBacksItAgain` makes the same demands as before of a rollback at the deadline.

## Attacked

An ending that gave way showed a later withdrawal and its bar, which were not durable. One that two newer rollouts had overtaken was hidden again two seconds after its deadline.
Both are mended (`provisional_test.go`). A new leader, a deletion, and the train after a verdict that gave way held. The changes to the two tests and to `explore`'s checker were read.
The checker is stricter. The test of a frozen leader had lost its case of a verdict, which `TestALeaderThatWasFrozenShowsNoProvisionalEndingAndSendsNoGoal` brings back.
Somebody else took those two mends out, and found that no test needed the part for a rollback at the deadline that a withdrawal follows. The code was right, and the case now has a test.
