# CO40: A rebooted controller that could not be called deposed every leader

**Found by** a tester (a model), in "core".

**How it showed.** With one of five down, another rebooted with its port closed, and no host got its turn.

**Cause.** That of [CO5](CO5-a-controller-that-could-not-be-called-forced-elections.md).

**Fix.** As there.

**Cost.** As there.

**Test.** `TestARebootedControllerThatCannotBeCalledForcesOneElectionOnly`.
