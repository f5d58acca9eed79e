# OP35. A host started a barred agent after its relays were replaced

**Found by** a tester (a model) of the operator's tools.

**How it showed.** It was off during the rollback and the replacement.

**Cause.** The launcher asked only the relays of its saved member list.

**Fix.** If none has answered after half a second, it gets the list from the controllers, and asks the new relays too. Controllers that do not answer in those few seconds look like none, which is [M12](../no-full-fix.md).

**Cost.** One call to the controllers at a boot with slow relays.

**Test.** `TestAHostWhoseRelaysWereReplacedLearnsWhichAgentsHaveBeenWithdrawn` in internal/host/agent.
