# OP25: After a restore, `hosts revoke` left a newer key good

**Found by** a tester (a model), in "operations-2".

**How it showed.** A host had enrolled again after the backup. Its revocation was confirmed, and it went on getting builds. No rollout could count its proofs.

**Cause.** The record had its former key.

**Fix.** A host shows its certificate after a restore, as in M23, and a later key replaces a revoked one on record. Until then `hosts revoke` is refused. The key of a host that was retired meanwhile is revoked when it shows up.

**Cost.** In a fleet that has been restored, a second `hosts revoke` of one host is refused.

**Test.** `TestAHostsKeyThatARestoreForgotCanBeRevoked`.
