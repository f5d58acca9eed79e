# HO2. `--volumes` was made anew on a disk that was not mounted

**Found by** a tester (a model), in "hosts".

**How it showed.** With the disk missing and `--data` empty, Redis served from a new folder.

**Cause.** Only a link in `--data` said that the folder had existed.

**Fix.** The agent keeps a record of each folder beside the host's identity, and looks for the folder before it stops or starts anything. See [the design](../records-of-data-folders.md). 

**Cost.** A host whose folder is missing starts no program of that service until an operator acts. The identity folder has new files.

**Test.** `TestNoEmptyVolumeStandsInForOneWhoseDiskIsMissing` in internal/host/volume.
