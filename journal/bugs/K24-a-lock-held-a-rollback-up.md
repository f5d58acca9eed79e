# K24: A program that held a lock served on after its rollback

**Found by** a model that read the documents and the journal.

**How it showed.** The earlier build could not start beside it, so every host kept the bad one until an operator ordered the stop.

**Cause.** No host can tell a lock from a migrated database.

**Fix.** At half of the deadline the leader has one host find out. See [keeping-a-healthy-program](../keeping-a-healthy-program.md#one-host-finds-out).

**Cost.** After a migration, one host serves nothing, or one in each region where only some have migrated.

**Test.** `TestHostsStopAProgramThatHoldsALockOnlyWhileThatHelps`, `TestARolledBackProgramThatHoldsALockGoesWhenTheLeaderSaysSo`, and the script.
