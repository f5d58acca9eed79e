# CO101: A forgotten host did not come back if its agent restarted

**Found by** a tester (a model), in "report-fixes".

**How it showed.** The host ran builds, and was neither counted nor revocable.

**Cause.** M23's fix renewed only when a running agent saw the restore arrive, and gave up at a refusal.

**Fix.** In a fleet that has been restored, each agent renews once after its start, and keeps trying. A mark on the disk would spare those calls, and be one more file that can be lost or stale.

**Cost.** One call for each start of an agent in such a fleet, at most 200 a second.

**Test.** `restore-recovers-a-host.txtar`.
