# K23: `--stop-first` did not reach a lost build

**Found by** reading the code (a model), and shown by a tester (a model), in "settings".

**How it showed.** A program that held a lock served on.

**Cause.** Only a plain `keep` raised the record's last sequence.

**Fix.** Every `keep` does. Without a goal it jumps far ahead.

**Cost.** None.

**Test.** `state.TestStopFirstReachesALostRelease`
