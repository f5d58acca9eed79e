# HO5. A moved folder lost to an empty one

**Found by** a tester (a model), in "hosts".

**How it showed.** A folder was moved as the changelog said. An agent of 0.2.0 ran once more and made another at the old place, which the new agent then used.

**Cause.** A real folder inside `--data` always won.

**Fix.** Without a record the agent looks in every place, and refuses if two folders have files. Taking the larger or the older would be a guess, since the stray one may have confirmed writes too.

**Cost.** The service does not start on that host until one folder is moved away.

**Test.** `TestTwoFoldersWithFilesAreRefused` in internal/host/volume.
