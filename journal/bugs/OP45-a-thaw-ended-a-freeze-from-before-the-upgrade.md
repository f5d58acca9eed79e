# OP45. A thaw ended a freeze from before the upgrade

**Found by** a tester (a model), in "operations-3".

**How it showed.** A second operator froze and thawed, and so ended the first one's freeze.

**Cause.** 0.3.0 named the operator only at the start of the reason.

**Fix.** The next freeze takes the name from there. At first that missed the freeze of a rollback or an abort, whose reason begins with the rollout.

**Cost.** None.

**Test.** `TestAFreezeThatTheLastReleaseRecordedIsNotEndedWithAnothers`.
