# CO72: a paused build went to every host after the deadline

**Found by** a tester (a model), in "core-3".

**How it showed.** The train tried it again 5 s later.

**Cause.** A pause belonged to one rollout.

**Fix.** If a paused rollout ends in a way that would be tried again, the service is frozen.

**Cost.** Somebody must thaw it.

**Test.** `state.TestAPauseOutlastsTheDeadline`
