# OP32. A home was lost after a new identity folder and an emptied `--data`

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The program started on an empty home.

**Cause.** Only the link in `--data` led to the home beside the former identity folder.

**Fix.** A link beside the new one does too.

**Cost.** None.

**Test.** `TestAHomeOutlivesANewIdentityFolderAndThenAnEmptiedDataFolder` in internal/host/volume.
