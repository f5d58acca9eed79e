# CR1. A broken host that had been excluded kept its turn

**Found by** a tester (a model), on real processes.

**How it showed.** Under `max_unavailable: 1`, every rollout ran to its deadline behind a host whose program could not start.

**Cause.** A wave counted every admitted host that reported and was not steady, whether or not it was in the count.

**Fix.** A host that is down gets its turn without taking a place. One that is out of the count holds a place only while it is healthy or a turn has taken it down. See [one budget of turns](../one-budget-of-turns.md).

**Cost.** None.

**Test.** `TestAnExcludedHostThatIsDownHoldsNoTurn` in internal/control/rollout.
