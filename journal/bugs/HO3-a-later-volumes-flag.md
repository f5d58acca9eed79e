# HO3. Emptying `--data` moved a volume to a later `--volumes`

**Found by** a tester (a model), in "hosts".

**How it showed.** The agent got `--volumes` after Redis had data. Once `--data` was emptied, Redis served from a new folder there.

**Cause.** Only a link in `--data` knew the old place.

**Fix.** The agent keeps a record of each folder beside the host's identity, and looks for the folder before it stops or starts anything. See [the design](../records-of-data-folders.md). The recorded place outranks the flag.

**Cost.** A host whose folder is missing starts no program of that service until an operator acts. The identity folder has new files.

**Test.** `TestAVolumeOutlivesTheAgentsDataFolder` in internal/host/volume.
