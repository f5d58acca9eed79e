# CL6: `hosts drain --wait` returned while a program was saving

**Found by** a model tester, on real processes.

**How it showed.** A host was relabelled out of a service and then drained. The command said "Drained" at once, while the program needed 20 s to save.

**Cause.** A host's status listed only the services that select it now, and the command waited only for those.

**Fix.** A host that has left a service says that it is stopping for as long as it has a program of it. The status of a draining host lists such services, deleted ones included. A silent host is never drained, and nor is any host in a leader's first 6 s.

**Cost.** `--wait` now waits for a silent host even if no service selects it.

**Test.** `rollout.TestADrainingHostShowsAServiceThatItHasLeftUntilItsProgramHasExited`.
