# CO155. A hand-over on a hung disk stopped all clients

**Found by** a tester (a model) of the core.

**How it showed.** A host's disk hung, and its program served on. Then its supervisor was due to follow the agent's version, and no client was served until the disk was back.

**Cause.** A thread that was writing the log could not end, so nor could the process, and the successor waits for that.

**Fix.** A supervisor looks at its log just before it gives way, and stays if a write hangs. The agent neither asks nor kills one that has a thread in an uninterruptible wait, which also covers those of 0.3.0, and asks as soon as that is over.

**Cost.** A supervisor of 0.3.0 whose disk begins to hang during its hand-over still stops its clients.

**Test.** `TestASupervisorStaysWhileAWriteToItsLogHangs` in internal/host/supervisor. The agent's side has only the tester's script.
