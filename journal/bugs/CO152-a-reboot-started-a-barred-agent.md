# CO152. A reboot started a barred agent that had once been good

**Found by** a tester (a model) of the core.

**How it showed.** Agents A and B had succeeded, and A was rolled out again. A host took it and lost power, and the rollout was rolled back. The host started A.

**Cause.** A switch to any confirmed agent counted as going back. So A got no trial, and became the first to start.

**Fix.** It is going back only if the release has succeeded. Otherwise the agent leaves the confirmed ones, and has a trial like any other. Being the goal's fallback does not confirm it meanwhile.

**Cost.** None.

**Test.** `TestNoRebootStartsAnEarlierAgentThatIsBeingRolledOutAgain` in internal/host/agent.
