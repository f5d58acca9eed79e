# CR5: A new leader took one lost host for a lost rack

**Found by** a model tester, on real processes.

**How it showed.** A build took one host down as the lead changed. The rest of its rack was long dead, and the rollout succeeded without the host.

**Cause.** To a new leader all silent hosts fell silent together, so `lostAtOnce` saw a power cut.

**Fix.** No loss after a switch leaves the count any more. See [the rule for the count](../count.md).

**Cost.** None of its own.

**Test.** `rollout.TestANewLeaderDoesNotTakeAVictimAndItsDeadNeighboursForAnOutage`.
