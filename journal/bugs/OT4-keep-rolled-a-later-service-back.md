# OT4: `keep` rolled a later service back

**Found by** a tester (a model), on real processes.

**How it showed.** After `rollback api --alone`, a restore and `keep`, all hosts of `web` went back too.

**Cause.** `tellLater` took the lower release that `keep` had adopted for a new rollback.

**Fix.** `keep` notes which commits were withdrawn, and owes no rollback. It also drops one that the record owed, if hosts have a newer goal. `doctor` names a later service that is ahead.

**Cost.** If the loss came in the middle of the rollback of a chain, a person must finish that.

**Test.** `TestKeepRollsNoLaterServiceBack`.
