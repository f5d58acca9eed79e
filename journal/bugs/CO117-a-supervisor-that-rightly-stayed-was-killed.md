# CO117. A supervisor that had rightly stayed was killed in full traffic

**Found by** a tester (a model), in "core-4".

**How it showed.** It gave up a hand-over because a build was starting. It was killed before it was asked again.

**Cause.** Its time counted from the first ask, whatever happened since.

**Fix.** It now counts only while the same program has served alone since the ask. Otherwise the agent asks again within 30 s.

**Cost.** A supervisor that ignores the ask stays for as long as switches come more often than every two drains.

**Test.** `TestASupervisorThatStaysForASwitchIsNotKilledForThat` in internal/host/supervisor.
