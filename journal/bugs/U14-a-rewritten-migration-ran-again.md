# U14: A rewritten migration ran again

**Found by** a model that read the code and the manual.

**How it showed.** The manual said that a force push which rewrites a migration runs it again, unless its bytes are the same. And a run whose background work failed counted as done.

**Cause.** Runs were known by bytes and commit ids alone, and the supervisor discarded the status of orphans.

**Fix.** Such a commit waits for `resolve`, and such a run fails. See [No run in doubt](../no-run-in-doubt.md).

**Cost.** One question after such a force push.

**Test.** `TestARewrittenMigrationWaitsForAPerson`, `TestASingleRunFailsIfAProcessThatItLeftFails`.
