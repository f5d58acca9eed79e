# TK14: the `abort` that `set` advised kept the flag from going out

**Found by** a tester (a model).

**How it showed.** `set` waited for a commit's rollout, and advised `abort`. That froze the service, and the flag waited for ever.

**Cause.** The freeze of an abort is meant for commits, and held for waiting variables too.

**Fix.** An order to set variables that was waiting passes the freeze that the abort of a train begins. Any further freeze stops it again.

**Cost.** None.

**Test.** `state.TestAWaitingVariablePassesTheFreezeOfAnAbortedTrain`
