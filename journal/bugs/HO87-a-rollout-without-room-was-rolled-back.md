# HO87. A rollout that should have waited for room was rolled back

**Found by** a tester (a model) that read the fixes for hosts.

**How it showed.** With four programs draining behind `tcp`, the next ship failed.

**Cause.** Since the fix of K46 the supervisor refused the start, and each refusal counted as the host's failure.

**Fix.** The agent orders no such start, and says what it is waiting for.

**Cost.** The rollout's deadline still runs.

**Test.** `TestACandidateWaitsForRoomWithoutFailing` in internal/host/reconcile.
