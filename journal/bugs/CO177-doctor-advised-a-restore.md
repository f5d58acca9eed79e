# CO177. `doctor` advised a restore when starting a store would have done

**Found by** a tester (a model), in "core-fixes-3".

**How it showed.** Controllers that had all rebooted, with no store up, had no leader, and `doctor` pointed to a restore.

**Cause.** A try at fixing M44 had them wait for a store.

**Fix.** That try was undone.

**Cost.** M44 stays open.

**Test.** `TestARecordDoesNotVouchForAnOldDisk`, and the script.
