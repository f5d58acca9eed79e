# CO115. A host with a hung disk stayed on a barred agent

**Found by** a tester (a model), in "core-4".

**How it showed.** The host followed the rollback of a program, but not that of its agent.

**Cause.** Going back wrote a record first, with no time limit. And a process with a thread in a hung disk cannot exit, so it keeps its port and its lock, and the launcher waits for it.

**A wrong guess.** This had been given up, by reading: "another agent could not open its data folder either". A try showed that an agent starts on a frozen disk, and follows a rollback there.

**Fix.** The agent waits 3 s for the record, and then goes on as on a full disk. To hand over, it replaces each of its open files with a useless one, which frees the port and the lock, and the launcher does not wait for its exit.
Closing them would let a goroutine that still runs write to a number that another has just been given.

**What is left.** An installed launcher of 0.3.0 would wait for the exit, with no agent running, so under that one the agent stays as before. So it does if the disk does not give the earlier binary back.

**Cost.** None on a disk that answers.

**Test.** `TestAnAgentGoesByAWithdrawalThatAHungDiskDoesNotTake`, and the script for the hand-over.
