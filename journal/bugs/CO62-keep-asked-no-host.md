# CO62: `keep` asked no host, and stopped a service

**Found by** a tester (a model), in "core-fixes".

**How it showed.** The service selected a label that the restore had lost, so it had no hosts on record. Its host was off, and stopped the program on its return.

**Cause.** An empty record that was kept without a goal sent out an empty goal.

**Fix.** It sends none until something ships, and can still be kept, as in [SE16](SE16-apply-believed-one-empty-store.md).

**Cost.** Without any goal, not even `keep --recorded` stops such programs. `delete` does.

**Test.** `TestAnEmptyRecordThatIsKeptWithoutAGoalStopsNoProgram`.
