# OP71. Files that root had restored were not handed over

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A backup was copied into an existing data folder. The program could not write to it, and counted as healthy.

**Cause.** Files were handed over only if the folder's owner had changed.

**Fix.** Each start looks at the first 1,000 entries of the data folder and of the service's own home. If one is root's, all that root owns there is handed over, but for links, files with a second name, and mounts. An absolute folder of a `run.user` is left alone, since root may keep files of its own there.

**Cost.** Up to 1,000 files are opened in each start. A restore of only later files of a larger folder is not noticed.

**Test.** `TestFilesThatRootHasRestoredAreHandedOver` in internal/host/supervisor.

**The rest.** A supervisor's first start, which follows every drain, now looks at all files. It waits for 5 s at most for a search that finds nothing, which then goes on beside the program.
An absolute folder of a `run.user` is handed over too, unless it had files before Fleetwave recorded it. So a start after a reboot can take 5 s longer with millions of files.
The test is `TestAFirstStartHandsOverWhatRootHasRestoredUnlessTheFolderWasTheMachines`.
