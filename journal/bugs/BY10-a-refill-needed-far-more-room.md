# BY10: a refilled store needed many times its former room

**Found by** a tester (a model), in "bytes".

**How it showed.** 31 builds that had taken 21 MB filled a disk of 145 MB.

**Cause.** All copies began at once, and one becomes a delta only if its base is whole by then.

**Fix.** What a store has missed is a backlog (store/backlog.go). Two of its builds come at a time, each after its base. New builds, and those that hosts need, never wait. A build of which nothing arrives for 10 s gives its turn back.
A semaphore that each worker takes once was the first idea. It cannot take a turn back, so a long outage would have let every build begin.

**What remains.** A build whose base is no longer kept rests on the hosts' build, and its delta may be larger than it was.

**Cost.** Old builds come back two at a time.

**Test.** store/backlog_test.go
