# CO12: A new leader without stores refused `abort`

**Found by** a tester (a model), in "core".

**How it showed.** It exited with 4, and hosts stayed on the candidate.

**Cause.** The order first reads the rollout, and a new leader knew nothing to be durable.

**Fix.** That of [CO20](CO20-a-new-leader-knew-nothing-to-be-durable.md). If the service changed within half a second of the loss, the read still waits.

**Cost.** As there.

**Test.** `TestANewLeaderWithoutStoresBringsAHostToTheGoal`.

**The rest.** The read waited whenever the service had a change that was not durable, such as a pause just after the loss. But an order shows nothing until it is durable itself, so the leader now finds its rollout without that wait.
The command reads first too. If the leader says that it withholds the answer, `abort` sends the name as it was typed. That costs a field, a header, and the 10 s of the failed read. The test is `bare-majority-aborts.txtar`.
