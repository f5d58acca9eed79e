# CO153: a service that was deleted in a rollout kept its turns

**Found by** a tester (a model), in "core-5".

**How it showed.** Applied again, it ran nothing for nine minutes.

**Cause.** The delete ended the rollout, which began turns back, and did not clear those.

**Fix.** It does.

**Cost.** None.

**Test.** `state.TestADeletedServiceKeepsNoTurns`
