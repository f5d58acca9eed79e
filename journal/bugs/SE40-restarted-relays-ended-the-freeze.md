# SE40: After a restore from a log, the leader brought a barred build back

**Found by** a tester (a model), in "settings".

**How it showed.** One relay had missed a rollback, and the others had restarted. The leader kept its record by itself.

**Cause.** That of [CO17](CO17-one-stale-relay-ended-the-freeze.md).

**Fix.** As there.

**Cost.** As there.

**Test.** `TestARelayThatKnowsNoGoalDoesNotEndTheWaitForKeep`.
