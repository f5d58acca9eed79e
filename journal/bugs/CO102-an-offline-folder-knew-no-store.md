# CO102: A restore on a first identity folder could still make two fleets

**Found by** a tester (a model), in "report-fixes".

**How it showed.** The restore was accepted, and there were two leaders.

**Cause.** M23's check asked the stores in the controller's member list, and that folder has none.

**Fix.** If the backup's list is the newer, its stores count. Stores of 0.3.0 cannot say that they still hear a leader, so until they are upgraded only their silence is noticed.

**Cost.** Such a restore needs `--stores-down` while the stores are off.

**Test.** `restore-by-an-unknown-admin.txtar`.

**Stores of 0.3.0.** One that cannot count marks now stops the restore too, until it is upgraded or named with `--stores-down`. A mark that has risen between the two questions stops it in any case.
The test is `TestAStoreThatCountsNoMarksStopsARestore`.
