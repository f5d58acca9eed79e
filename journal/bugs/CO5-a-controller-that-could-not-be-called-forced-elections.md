# CO5: A controller that could not be called forced an election every five seconds

**Found by** a tester (a model), in "core".

**How it showed.** With one controller down, a new one had its port closed. No leader lasted long enough to give hosts their turns. A rebooted one did the same (CO40).

**Cause.** It never caught up, so it asked to be vouched for again, and each time fenced the others.

**Fix.** It keeps its first voucher for as long as a peer that has a leader has reached its catch-up point.

**Cost.** Its start still forces one election.

**Test.** `TestARebootedControllerThatCannotBeCalledForcesOneElectionOnly`.
