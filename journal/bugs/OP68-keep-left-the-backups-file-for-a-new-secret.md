# OP68. `keep` left the backup's file if the newer one had a new secret

**Found by** a tester (a model), in "operations-4".

**How it showed.** `status` called the settings that hosts ran rejected. The goal stated the backup's short `drain` again, and a program was killed while it saved.

**Cause.** `keep` adopted a file only if every secret of it had a version on record.

**Fix.** A secret that only hosts still have keeps the version that the goal names. `secret set` follows the same rule, or else the first of two lost secrets could not be set again.

**Cost.** None.

**Test.** `TestKeepAdoptsAFileWhoseSecretsAreNewerThanTheBackup`.
