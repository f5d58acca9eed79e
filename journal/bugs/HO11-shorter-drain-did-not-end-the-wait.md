# HO11. A shorter `drain` did not end the wait

**Found by** a tester (a model), in "hosts".

**How it showed.** A store with `drain: 1h` hung at its stop, and applying `drain: 2s` changed nothing.

**Cause.** Newer settings were applied only to an overdue program.

**Fix.** That of [HO8](HO8-longer-drain-missed-its-rollout.md). The wait follows the drain while it changes.

**Cost.** That of HO8.

**Test.** `TestANewerDrainDecidesWhetherAProgramIsKilled` in internal/host/supervisor. `TestANewDrainCountsInTheRolloutThatBringsIt` in internal/host/agent.
