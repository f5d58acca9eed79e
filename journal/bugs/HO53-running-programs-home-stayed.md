# HO53. The home of a running program stayed in `--data`

**Found by** a tester (a model) that tried to break the fixes for data folders.

**How it showed.** After an upgrade a service was never idle, and lost its home when `--data` was emptied.

**Cause.** Homes moved only with no program running.

**Fix.** The folder is exchanged for a link in one step, which a running program does not notice. The agent does so as it starts. A home that would have to cross disks still stays, and is lost with `--data`.

**Cost.** None.

**Test.** `TestAHomeLeavesTheDataFolderWhileItsProgramRuns` in internal/host/volume.
