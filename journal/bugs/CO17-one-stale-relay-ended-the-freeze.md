# CO17: One stale relay ended the freeze of a restore

**Found by** a tester (a model), in "core".

**How it showed.** One relay had been cut off, and the other had rebooted. The leader kept its stale record by itself, and hosts got a barred build.

**Cause.** A relay that knew nothing counted as one with no newer goal.

**Fix.** Every relay must show a goal.

**Cost.** After an overrule, or a restore from a log, `keep` is needed if any relay has restarted.

**Test.** `TestARelayThatKnowsNoGoalDoesNotEndTheWaitForKeep`.
