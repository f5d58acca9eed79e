# CO53: The agent's port was unguarded after `--data` was emptied

**Found by** a tester (a model), in "core-2".

**How it showed.** A program that started afterwards bound the agent's port while that restarted, and the agent could not start again.

**Cause.** The agent claimed its ports once. A new supervisor made a new table in the emptied folder, without them.

**Fix.** The agent looks each second whether a table lacks its claim. To claim at each start of a program would leave no gap, but would let a hung disk hold up a rollback. An agent without `--listen` had never claimed its advertised port, and now does.

**Cost.** Two small reads a second. The port is unguarded for up to a second.

**Test.** `TestTheAgentsPortIsClaimedAgainInANewTable`.
