# SD4: Two migrations overlapped

**Found by** a tester (a model), on real processes.

**How it showed.** The next run started on another host while the last was still using its drain, or had lost its agent.

**Cause.** Only each host checked that it had no program, and only the agent stopped a run.

**Fix.** See [No run in doubt](../no-run-in-doubt.md).

**Cost.** After a run whose host is silent, the next waits for that deadline and drain, or for `hosts exclude`.

**Test.** `TestNoRunStartsWhileTheLastMayStillBeAtWork`, `TestARunThatIsSaidToBeDoneIsNotLiveWhileItMayStillBeAtWork`, `TestASingleRunIsStoppedAtItsDeadlineWithoutAnOrder`.
