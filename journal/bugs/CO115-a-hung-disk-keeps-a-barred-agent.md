# CO115. A host with a hung disk stays on a barred agent

**Found by** a tester (a model), in "core-4".

**How it showed.** The host followed the rollback of a program, but not that of its agent.

**Cause.** Going back writes a record first.

**Fix.** None, by reading. A thread of the agent is in a write that no signal ends, so the process cannot exit, and keeps its port and its lock. Another agent could not open its data folder either. The one that stays does obey rollbacks.

**Cost.** None.

**Test.** The script, which is expected to fail.
