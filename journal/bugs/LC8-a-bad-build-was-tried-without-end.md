# LC8: A bad build was tried without end

**Found by** a model, and long listed as a limit.

**How it showed.** A build harmed the hosts of the stable one too, and its bakes left no time to watch those alone. Each rollout stalled, and the train tried it again.

**Cause.** Only a bar ended a build's tries.

**Fix.** If there is no time for that watch, the third undecided try leaves the build to a person. See [a bar needs a control](../undecided.md).

**Cost.** In such a service, an outage that spans three tries needs a person too.

**Test.** `rollout.TestABuildIsNotTriedWithoutEndIfItsWavesLeaveNoTimeToJudgeIt`.
