# HO29. Helpers got no stop signal if the supervisor died during a drain

**Found by** a tester (a model), in "hosts".

**How it showed.** With `stop_signal_to: main`, the main process exited between two supervisors, and the host waited for the others for ever.

**Cause.** One flag stood for both signals.

**Fix.** The record says whether the others still await theirs.

**Cost.** One more field in the record.

**Test.** `TestHelpersAreSignalledIfTheMainProcessExitsBetweenSupervisors` in internal/host/supervisor.
