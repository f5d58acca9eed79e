# CO23: A host with a hung disk never used a new secret

**Found by** a tester (a model), in "core".

**How it showed.** It lacked the secret that the earlier build now needed, and so stayed on a barred one.

**Cause.** A secret was saved before it was used, which allowed for a save that fails, but not for one that hangs.

**Fix.** Saves and removals are waited for 2 s, and then go on in the background.

**Cost.** On a hung disk, a few seconds for each secret.

**Test.** `TestASecretDoesNotWaitForAHungDiskAndIsSavedLater`.
