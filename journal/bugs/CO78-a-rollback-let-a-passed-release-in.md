# CO78: the rollback of a stage sent it a build that it had never run

**Found by** a tester (a model), in "core-3".

**How it showed.** It went from v3 to v1, and at once to v2.

**Cause.** A service without a source was frozen only after an abort.

**Fix.** It is frozen whenever an operator's order leaves a release at that stage's gate.

**Cost.** Somebody must thaw it.

**Test.** `state.TestAStageThatIsRolledBackGetsNoReleaseThatItPassedOver`
