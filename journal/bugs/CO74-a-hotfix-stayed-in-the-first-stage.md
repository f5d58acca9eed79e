# CO74: with stages, a hotfix never left the first

**Found by** a tester (a model), in "core-3".

**How it showed.** `ship --despite-freeze` exited with 0, and the second stage kept the bad build.

**Cause.** Any freeze shut every gate.

**Fix.** That release passes the freeze at each gate, until somebody freezes again. Soaks, windows and approvals still count.

**Cost.** A new field.

**Test.** `state.TestAHotfixGoesThroughTheStagesUntilTheNextFreeze`
