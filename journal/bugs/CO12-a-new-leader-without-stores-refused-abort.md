# CO12: A new leader without stores refused `abort`

**Found by** a tester (a model), in "core".

**How it showed.** It exited with 4, and hosts stayed on the candidate.

**Cause.** The order first reads the rollout, and a new leader knew nothing to be durable.

**Fix.** That of [CO20](CO20-a-new-leader-knew-nothing-to-be-durable.md). If the service changed within half a second of the loss, the read still waits.

**Cost.** As there.

**Test.** `TestANewLeaderWithoutStoresBringsAHostToTheGoal`.
