# CO6: A single controller never returned from a power cut at the end of a rollout

**Found by** a tester (a model), in "core".

**How it showed.** With every disk whole it waited, because the stores "cannot tell how a rollout ended that was about to succeed".

**Cause.** An open intent makes a controller wait for the absent ones, which may have shown an ending. A single controller waited too, for nobody.

**Fix.** A single controller takes the stores' word despite an intent. That alone would be unsafe: without stores it showed a committed success at the deadline, and an old disk could then lose that. So it now shows such an ending only once it is durable.

To vouch only if no store had marked the intent mends the script, and leaves the wait for a power cut a moment later.

**Cost.** If every store goes between the intent and the ending, and stays away, a single controller shows that ending late.

**Test.** `TestASingleControllerReturnsFromAPowerCutUnderAnIntent` and `TestASingleControllerShowsNoSuccessThatItsDiskCanLose`.
