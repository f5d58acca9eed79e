# CR4. A rollback or an unpin went on past hosts that stayed down

**Found by** a tester (a model), on real processes.

**How it showed.** Under `max_unavailable: 1`, a rollback to a build that could not start stopped eight hosts in four seconds.

**Cause.** One set said both which hosts the turns wait for and which use up the bound. An unpin also borrowed the hurry of a rollback.

**Fix.** Such a host is no longer waited for, but stays in the budget. An unpin defers its hosts under any bound, and a host that dies in such a turn keeps it. See [one budget of turns](../one-budget-of-turns.md).

**Cost.** A rollback beside a host that is down goes at the pace of its deadline, and no faster. A new leader does not know that an unpinned host died in its turn.

**Test.** `TestAHostThatStaysDownInARollbackUsesUpTheBound`, `TestAnUnpinIsNeverHurriedPastAHostThatStaysDown` and `TestAnUnpinnedHostThatDiesInItsTurnKeepsIt` in internal/control/rollout.
