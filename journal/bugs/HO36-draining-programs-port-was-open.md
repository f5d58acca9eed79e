# HO36. A draining program's port was open once its supervisor had been replaced

**Found by** a tester (a model), in "hosts".

**How it showed.** Another service connected to its `$PORT`.

**Cause.** The successor claimed only the serving program's ports.

**Fix.** It keeps the draining programs' too.

**Cost.** None.

**Test.** `TestASuccessorKeepsADrainingProgramsPort` in internal/host/supervisor.
