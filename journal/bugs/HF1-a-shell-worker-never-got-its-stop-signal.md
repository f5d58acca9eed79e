# HF1: a shell worker never got its stop signal

**Found by** a tester (a model) who read an earlier fix, on real processes.

**How it showed.** Under `stop_signal_to: main`, a loop in a shell script lost the job in hand and took the next. A build that had been rolled back began 12 more jobs in 12 s.

**Cause.** PR39's fix passed over every shell without a trap, for stops as for reloads.

**Fix.** A stop passes over only `sh -c` with one simple command, which ends with its child (`contain.PastWrappers`). Any other shell gets the signal, as in 0.5.0. Signalling the shell once its child had gone was considered, but a loop starts its next job before that.

**Cost.** Under a wrapper script without `exec`, all processes get the signal when the shell dies, as in 0.5.0.

**Test.** `TestAStopSignalPassesOverOnlyAShellThatEndsWithItsChild`, and the script.
