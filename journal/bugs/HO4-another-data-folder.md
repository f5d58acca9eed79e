# HO4. Another `--data` started the database empty

**Found by** a tester (a model), in "hosts".

**How it showed.** After a restart with a new `--data`, Redis served from an empty folder beside it.

**Cause.** The place was derived from `--data` at each start.

**Fix.** The agent keeps a record of each folder beside the host's identity, and looks for the folder before it stops or starts anything. See [the design](../records-of-data-folders.md). 

**Cost.** A host whose folder is missing starts no program of that service until an operator acts. The identity folder has new files.

**Test.** `TestAVolumeOutlivesTheAgentsDataFolder` in internal/host/volume.
