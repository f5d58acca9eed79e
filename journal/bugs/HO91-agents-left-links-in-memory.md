# HO91. Agents left links in memory

**Found by** a model on a machine that had run many tests.

**How it showed.** `/dev/shm/fleetwave-supervisors-UID` had three links for every agent since the boot.

**Cause.** They lead a later agent to the programs of a former data folder, and nothing removed them.

**Fix.** A drain removes those of its folder. A drain and a starting agent also remove those that are an hour old, and lead to no folder and no supervisor.

**Cost.** None.

**Test.** `TestAnAgentsLinksGoWithItsProgramsOrItsFolder` in internal/host/agent.
