# C1, C8. A shown rollback became a success, and a committed success could not be shown

## How it showed

C1: a leader was cut off as it proposed a success, which reached only its own log. The other two reached no store, and showed the
rollback at the deadline. Then one of them was down, the other had lost its disk, and the first leader came back. `watch` of the
same rollout now exited with 0.

C8: with one controller down, the stores froze two seconds before the last bake ended. The leader still took them to be connected,
committed the success, and could not show it until a store was back.

## Cause

A bare majority with no store showed a rollback that was not durable, on the ground that any later leader would roll back too. That
overlooked a success in an absent controller's log. And it could never show a success, since the stores might later vouch for a
majority that lacked it. We had called that [impossible to mend](../everything-mixed.md#the-two-failures-that-were-left). It is so
only if a restarted majority must always go on, and P10 lets one wait.

`explore` could not find C1, because its log dropped a deposed leader's proposals at the next election.

## Fix

- Before a success, the leader writes an intent, and waits until that is durable. With no durable intent, no log has a success.
- The stores do not vouch while the newest log that answers has an open intent. So whichever ending is committed under one stays,
  and can be shown although it is not durable.
- The leader closes the intent once the success is durable. A new leader closes an earlier one's once an entry of its own is durable,
  and never relies on it: the earlier leader's log may have closed it.
- A leader that knows its log to be stuck ends a rollout at its deadline in words and with stamps that follow from its acceptance alone.
  If that entry is lost, the next leader repeats it exactly. Its `fleet_ms` is that of the acceptance, since the fleet's clock is lost with it.

The intent is a flag on the log's entries, and not a command, because the guard must read it before Raft has started. It needs no clock.
A leader confirms its majority before it writes one, so one that has been cut off leaves none behind.

`explore` now keeps what only a deposed leader has, lets that leader win a later election with it, and has a fault that strikes at a success.

## Cost

By reasoning: a success is shown four round trips later, and takes two more small entries. If a bare majority must restart on the
stores' word while an intent is open, it waits for an absent controller or for `overrule`. So does a single controller. An intent is open
for a few round trips, or until a store or a spare controller is back if both are lost just then.

An entry's tag has one more byte, and `Standing` one more field. Version 0.1.0 ignores both, so the rule holds once all controllers are upgraded.

## Tests

`model/guard.pml` with `ENDINGS`: no committed ending changes in 10 million states, and five flaws are refuted. Its bounds are too
small to refute an intent that is closed too early. `consensus/intent_test.go` and `rollout/intent_test.go` have the histories.
`explore.TestASuccessThatIsStrandedOnItsLeaderChangesNoEndingAndDelaysNone` finds the changed ending in 3 of its 16 seeds if the leader writes no intent.

`rollout.TestNoRolloutStartsOnTopOfAnEndingThatMayYetBeLost` required that a success which is not durable is never shown, which was C8.
It now requires that such a success is shown only under an open intent.

## Attacked

Played on real processes with five controllers, with an old disk in place of the empty one, and with the cut just after the intent: the ending never changed.
A running fleet of 0.1.0 was upgraded during a rollout in three orders, and kept every ending. The changed test and the lab's elections were read: the lab now loses
entries only where the boot guard would. A rollback with another cause than the deadline could still be lost and repeated in other words, which was [X1](X1-a-shown-rollback-changed-its-cause.md).
