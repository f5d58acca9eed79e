# OP8: `restore` on a removed controller exited with 0

**Found by** a tester (a model), in "operations".

**How it showed.** The folder that was kept offline was of a controller that had been replaced. After the restore no relay or store connected.

**Cause.** Nothing checked whether the backup revokes the controller.

**Fix.** The restore is refused, with the reason. A controller that was removed after the backup is not caught.

**Cost.** The backup is decoded once more.

**Test.** `TestARemovedControllerRestoresNoBackup`.

**Why the rest has no fix.** It is that of [K33](K33-a-forgotten-admin-ordered-a-restore.md): neither the folder nor the backup knows of a later removal.
