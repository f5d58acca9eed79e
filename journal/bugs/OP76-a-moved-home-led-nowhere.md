# OP76. A moved home led nowhere after `--data` was emptied

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A store had run since 0.3.0. Its home was moved out of `--data`, that was emptied, and the save at its stop failed. With `--data` on a disk of its own, the home was still in there, and was deleted.

**Cause.** The program's `$HOME` is the link in `--data`, which was made again only at the next start.

**Fix.** An agent makes the links again from its records as it starts. So does a supervisor before it stops a program for that reason, since there may be no agent. The second case is not fixed: between two disks the files of a running program cannot be moved, and a copy would be stale. The host then refuses to start without them, and an upgrade step says to drain it once.

**Cost.** None.

**Test.** `TestAProgramWhoseHomeWasMovedReachesItAfterTheDataFolderWasEmptied` in internal/host/volume. The supervisor's side has none.
