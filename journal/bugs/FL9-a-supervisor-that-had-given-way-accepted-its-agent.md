# FL9. A supervisor that had given way accepted its agent

**Found by** CI.

**How it showed.** `TestAHandOverCutsNoRequestOfAServiceThatAlwaysHasOne` failed once, and then in 1 of 200 runs on busy cores. The agent heard nothing of the successor for a whole drain. A stalled run's old supervisor had one socket too many.

**Cause.** It let go of its descriptors one by one. The agent's connection could go before a listener, so the agent called again, and was accepted by a process that would never answer.

**Fix.** The listeners go first.

**Cost.** None.

**Test.** That one. It shows the race only rarely. Pauses in the code did not bring it about, so the cause is inferred.
