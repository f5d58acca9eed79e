# OP76. A moved home led nowhere after `--data` was emptied

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A store had run since 0.3.0. Its home was moved out of `--data`, that was emptied, and the save at its stop failed. With `--data` on a disk of its own, the home was still in there, and was deleted.

**Cause.** The program's `$HOME` is the link in `--data`, which was made again only at the next start.

**Fix.** An agent makes the links again from its records as it starts. So does a supervisor before it stops a program for that reason, since there may be no agent. The second case is not fixed: between two disks the files of a running program cannot be moved, and a copy would be stale. The host then refuses to start without them, and an upgrade step says to drain it once.

**Cost.** None.

**Test.** `TestAProgramWhoseHomeWasMovedReachesItAfterTheDataFolderWasEmptied` in internal/host/volume. The supervisor's side has none.

**The second case.** The host now restarts such a program once, in its turn, and moves the home while it is stopped. That costs a pause which an upgrade otherwise never causes, in place of the drain that the upgrade step asked for.
A mark keeps a move that fails from causing another. The tests are `TestAProgramIsRestartedOnceSoThatItsHomeCanMove` and `TestAHomeOnTheDataFoldersOwnDiskAwaitsARestartUntilItHasMoved`. It has not been played with a binary of 0.3.0.

**Still open** for a home of over 256 MiB, which would take minutes and room on the system's disk unasked, for one whose file states `start-first`, and for a named folder of 0.2.0.
