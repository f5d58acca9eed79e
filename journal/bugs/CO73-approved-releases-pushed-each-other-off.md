# CO73: approved releases pushed each other off a gate

**Found by** a tester (a model), in "core-3".

**How it showed.** None passed in 80 s.

**Cause.** If all three were approved, the oldest gave way.

**Fix.** The newest does. The release that takes its place has its changes, and needs an approval of its own. Keeping them all would put no bound on the builds that each host holds.

**Cost.** None.

**Test.** `state.TestTheOldestApprovedReleaseStaysAtAFullGate`
