# OP30: After a restore, a host that had enrolled again missed a rollback

**Found by** a tester (a model), in "operations-2".

**How it showed.** It had moved to another service after the backup, and was listed as running nothing.

**Cause.** The record had its former key and labels.

**Fix.** That of [OP25](OP25-a-revoke-after-a-restore-missed-the-key.md), which takes the labels from the certificate too.

**Cost.** As there.

**Test.** As there.
