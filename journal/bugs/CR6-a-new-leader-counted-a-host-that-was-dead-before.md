# CR6: A new leader waited for a host that was dead before its wave

**Found by** a model tester, on real processes.

**How it showed.** A host was dead before a rollout began, and the lead changed before `after` was over. The rollout waited for its deadline.

**Cause.** A new leader took every host of an open wave to have asked for a permit. The last leader knew better, and had not logged it.

**Fix.** Each wave records the hosts that are silent and have not asked. A host leaves that record when it reports again, and at once if it asks.

**Cost.** One set of hosts in each rollout's record, and at most one entry a second while such hosts come and go.

**Test.** `rollout.TestANewLeaderKnowsWhichHostsWereSilentBeforeTheirSwitch`.
