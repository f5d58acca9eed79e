# N1. In four seeds of `explore`, a rollout had no ending

Partly fixed: one narrow window stays, in which the ending is late. See "What is left".

## How it showed

Seeds 770001013, 770003711, 770006792 and 51601739, at version 0.1.0.

## Cause

The second was [C8](C1-C8-an-ending-changed-or-came-late.md). In the others an election lost entries, and the new leader charged the
lost time to the rollout by its wall clock. With no store it did not trust that charge, since its successor's clock might disagree, and so
showed the rollback late by that much. The lab also let elections lose entries while no store could be reached, which the boot guard never allows.

## Fix

A charge that is durable is now trusted. A later leader that loses entries again counts it on top of its own, so it rolls back whenever
its predecessor may have. In the lab an election loses entries only if its winner reaches every store.

If a controller has stayed up, it gives a lower bound on the time that has passed ([F9](F9-wrong-clock-at-a-restart.md#fix)). Every later leader charges at least that much, so it is
trusted although it is not durable. It falls short by up to 4.5% of the outage.

## Cost

By reasoning: a rollout that lives through two restarts on the stores' word is charged the first one's time twice, at the second. A snapshot has one more field.

## Tests

`rollout.TestTimeThatWasLostWithEntriesDoesNotDelayAnEnding`, `state.TestAnAmnesicTermRepeatsARollbackThatAFastClockBroughtForward`,
`rollout.TestTimeThatHasSurelyPassedCountsAlthoughItsChargeIsNotDurable`, and `model/deadline.pml`.

## What is left

No controller has stayed up. The stores vouch, and all are lost again in the two seconds before the new leader's first command is durable. That leader cannot tell
whether its clock is right or fast. If it is fast, a successor with a right clock and without its entries would let the rollout succeed.
So it waits for the deadline by the fleet's clock: a changed ending is worse than a late one.

## Attacked

The two histories were read, and hold: the leader sees the same in both, and one of the two promises must give way. The lab's elections were compared with the boot guard,
which likewise needs every store and no open intent.
A later reader found that they hold only for what the stores record today. The stores are fenced as they vouch. If the fence carried the time that is charged, a successor that they vouch for would know of the charge, and the window would close.
Without the time, a successor could only roll back whenever it finds an unknown era in the fence, which two controllers that start together
leave there as a rule. `knownbugs/run N1` shows what is left.

That design was then modelled, as `FENCE` in `model/deadline.pml`, and not built. In its ideal form no ending changes, and none is late. It fails in three ways, each of which the model's test shows:

- `NEVER_EARLY`: with every clock right, a controller fences the stores, and nobody leads. The next one cannot tell that from a leader with a fast clock that has shown the rollback, and must count the outage twice.
  So it rolls back early. Two controllers that boot together leave such a fence as a rule, so a rare late ending would become a common early one.
- `A_LATER_FENCE_REPLACES_THE_CHARGE`: a store of version 0.1.0 keeps only the highest fence. A later fence with a lower charge erases the one that a leader has trusted, and a shown rollback is undone.
- `THE_WINNER_HAS_NOT_READ_THE_FENCE`: the controller that is elected need not be one that asked the stores, and then undoes a shown rollback too. If it had to ask them first, it could not begin at all in the very case of this bug.
