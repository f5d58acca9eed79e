# SD5. A drained host started a service that newly selected it

**Found by** a tester (a model), on real processes.

**How it showed.** The program served for 4 s on a host under repair.

**Cause.** A new member was assigned the release first, and the leader drained it afterwards.

**Fix.** The command that makes such a host a member, by a file or by a label, drains it too. See [one budget of turns](../one-budget-of-turns.md).

**Cost.** None.

**Test.** `TestAServiceThatNewlySelectsADrainedHostAssignsItNothing` in internal/control/state.
