# CN175: `queue_age_seconds` left out held commits

**Found by** a tester (a model), in "connectors-5".

**How it showed.** It was 0 while an overtaken commit waited, so no alert could fire.

**Cause.** It went through the commits after the newest that has shipped.

**Fix.** It takes the oldest that waits for the first stage. Commits at a gate stay out on purpose, and its description now says so: the alert would otherwise fire through every soak and closed window.

**Cost.** None.

**Test.** `rollout.TestACommitThatHasBeenOvertakenGoesOnWaiting`
