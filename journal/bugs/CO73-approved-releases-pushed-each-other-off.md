# CO73: approved releases pushed each other off a gate

**Found by** a tester (a model), in "core-3".

**How it showed.** None passed in 80 s.

**Cause.** If all three were approved, the oldest gave way.

**Fix.** The newest does. The release that takes its place has its changes, and needs an approval of its own. Keeping them all would put no bound on the builds that each host holds.

**Cost.** None.

**Test.** `state.TestTheOldestApprovedReleaseStaysAtAFullGate`

## The form that remained

The newest approved release still gave way to one without an approval. Making the newcomer wait outside was considered, but a hotfix could then not pass three approved releases at a frozen gate.
So a gate with three approved releases has a fourth place. Once that one is approved too, it carries the third, which is then the one to go. Cost: hosts may keep one more build for each gate.
The test is `state.TestAnApprovedReleaseGivesWayOnlyToAnApprovedOne`.
