# OP27: A store that was replaced after the backup was no member

**Found by** a tester (a model), in "operations-2".

**How it showed.** The stores came up after the restore, and nothing could ship.

**Cause.** A late member list brought back only servers with new names. It revoked the former key of this one, and left out the new one.

**Fix.** A server with a later key than that on record counts as missing too.

**Cost.** None.

**Test.** `TestAStoreThatEnrolledAgainAfterTheBackupStaysAMember`.
