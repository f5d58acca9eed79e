# CS3: A supervisor that was killed on a hung disk was not replaced

**Found by** a tester (a model) of the core.

**How it showed.** No client was served for as long as the disk hung, although the program was sound.

**Cause.** A thread was waiting in a write to the log. It could not die, so the process kept its lock and its socket.

**Fix.** The log is written by a thread with a table of files of its own, which has only the log. To take a dead main thread for a free lock was rejected: every user of the lock, earlier agents too, would have had to know that.

**Cost.** One more thread in each supervisor. A rarer write that hangs, such as the making of a scratch home, still has the old effect.

**Test.** `TestTheThreadThatWritesTheLogHoldsNoLockOfItsSupervisor`, and the script.
