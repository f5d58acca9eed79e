# HO8. A longer `drain` was not used for its own rollout

**Found by** a tester (a model), in "hosts".

**How it showed.** A store that needed 6 s was killed after 2 s by the rollout that raised `drain` to 60 s.

**Cause.** The supervisor read the drain from the old release.

**Fix.** The agent gives every older program the drain of the assigned release, before any stop. The supervisor records it, so it holds after that has died too. Sending it with the stop alone would have missed switches, shutdowns and drains under way. An abort takes no time from a program that is draining.

**Cost.** A new order, `SetDrain`. A supervisor of 0.3.0 ignores it for the minutes until it is replaced, so `killOverdue` stays.

**Test.** `TestANewerDrainDecidesWhetherAProgramIsKilled` in internal/host/supervisor. `TestANewDrainCountsInTheRolloutThatBringsIt` in internal/host/agent.
