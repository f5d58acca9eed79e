# SD12: A force push ran a migration again

**Found by** a tester (a model), on real processes.

**How it showed.** An amended commit outside the paths was built and run. So was the first commit after `delete` and `apply`.

**Cause.** Builders never ignore the first commit after a force push, or of a branch.

**Fix.** With `run.once` they ignore the former like any other. The latter waits for `resolve` if the service has had runs. See [No run in doubt](../no-run-in-doubt.md).

**Cost.** A builder of 0.5.0 still queues the amended commit.

**Test.** `TestWithRunOnceAForcePushOutsideThePathsIsIgnored`, `TestTheFirstCommitOfAServiceThatWasDeletedWaitsForAPerson`.
