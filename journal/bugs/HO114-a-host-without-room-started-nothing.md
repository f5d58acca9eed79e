# HO114. A host that could not fetch the agent started nothing

**Found by** a tester (a model) that tried to break the fixes for hosts.

**How it showed.** A new host of 0.3.0 had no room for the rolled-out agent, and never started a service.

**Cause.** The fix of OP20 waited for a failure, and a download that cannot go on is none.

**Fix.** The relay also gives permits while the host says that it cannot fetch the agent.

**Cost.** What is left of OP20 holds for such a host too.

**Test.** `TestAnAgentThatMayMissFoldersUpgradesItselfBeforeItsFirstStart` in internal/relay/aggregate.
