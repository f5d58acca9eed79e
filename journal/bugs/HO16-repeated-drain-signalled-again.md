# HO16. A repeated `fleetwave drain` signalled a saving program again

**Found by** a tester (a model), in "hosts".

**How it showed.** Without a supervisor, a second `drain` made the store exit without saving.

**Cause.** That path did not record its signal.

**Fix.** It writes the record after each signal, as a supervisor does.

**Cost.** None.

**Test.** `TestARepeatedStopWithoutASupervisorSignalsOnce` in internal/host/supervisor.
