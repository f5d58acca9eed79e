# OP43. A program with data never started if `--identity` and `--data` were one folder

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After an upgrade and a reboot the host said that the record of the folder "is a directory".

**Cause.** The records in the identity folder and the links in the data folder have the same names, `volumes` and `users`. So may `--volumes`.

**Fix.** On such a host the records go in a subfolder, `records`, and stay there once that exists.

**Cost.** Emptying that one folder loses the records, as it does the identity.

**Test.** `TestTheIdentityFolderMayHaveTheAgentsDataOrItsVolumes` in internal/host/volume.
