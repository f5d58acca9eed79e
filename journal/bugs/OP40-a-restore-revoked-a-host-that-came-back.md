# OP40. A restore revoked a host that had come back

**Found by** a tester (a model), in "operations-3".

**How it showed.** A host was retired before the backup, and enrolled again after it. The restore revoked its new key, and no rollback reached it.

**Cause.** A retirement on record always outranked a forgotten key.

**Fix.** It does so only if it was ordered after the restore that forgot that key.

**Cost.** None.

**Test.** `TestAHostThatReturnedFromRetirementAfterTheBackupComesBackOnRecord`.
