# HO31. A host stopped Redis before it saw that the folder was missing

**Found by** a tester (a model), in "hosts".

**How it showed.** The folder of volumes was renamed and named in `--volumes`. The next ship stopped Redis, and could start neither release.

**Cause.** The folder was looked for only at the start, and only through the old link.

**Fix.** The agent keeps a record of each folder beside the host's identity, and looks for the folder before it stops or starts anything. See [the design](../records-of-data-folders.md). A folder that was renamed is recognised by its inode.

**Cost.** A host whose folder is missing starts no program of that service until an operator acts. The identity folder has new files.

**Test.** `TestAHostStopsNothingForAReleaseWhoseDataIsMissing` in internal/host/agent. `TestARenamedFolderOfVolumesIsFoundButACopyIsNotTaken` in internal/host/volume.
