# SD3: New paths ran a migration again

**Found by** a tester (a model), on real processes.

**How it showed.** A change of `source.paths` ran it once for each commit that had been ignored.

**Cause.** All of those commits were queued, and their builds had other bytes.

**Fix.** Only the head is queued, and it waits for `resolve`. See [No run in doubt](../no-run-in-doubt.md).

**Cost.** One question after such a change.

**Test.** `TestNewPathsQueueOneCommitWhichWaitsForAPerson`.
