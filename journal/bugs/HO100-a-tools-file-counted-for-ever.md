# HO100. A tool's file kept a hung program alive after `--data` was emptied

**Found by** a tester (a model) that tried to break the fixes for hosts.

**How it showed.** A program without data hung, and was never replaced.

**Cause.** The fix of HO89 kept its note of the home's set-up in `--data`.

**Fix.** The note is beside the home. A hidden file from before the upgrade has no note. It may be a tool's, or a dump that the last program saved, so it counts.

**Cost.** On an upgraded host such a program is waited for until its file states `drain`.

**Test.** `TestAToolsFileIsKnownForOneAfterTheDataFolderWasEmptied` in internal/host/volume.

**Later** such a home gets its note from a whole run: if a start has written all of its hidden files, and neither the clients nor an orderly stop have changed any. That is the evidence on which a new home is noted.
Every home that begins under this version has a note, so none of those is judged again. A file that no start rewrites still counts: it looks just like the dump of a store that saves only after a write.
The test is `TestAWholeRunShowsTheSetUpOnlyOfAHomeFromAnEarlierVersion`.
