# PR40: `hosts undrain` ended a colleague's drain

**Found by** a tester (a model).

**How it showed.** One operator drained a host to replace its disk. Another drained and undrained its region, and the program started during the repair.

**Cause.** A host had one drain, which the second order overwrote.

**Fix.** A host keeps each operator's drain, by the same rule as for pins (TK19). The command names the hosts that stay drained.

**Cost.** `--all` is needed to end a drain that was shared.

**Test.** `state.TestTwoOperatorsDrainsOfOneHostBothStand`
