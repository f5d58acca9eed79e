# CO101: A forgotten host did not come back if its agent restarted

**Found by** a tester (a model), in "report-fixes".

**How it showed.** The host ran builds, and was neither counted nor revocable.

**Cause.** M23's fix renewed only when a running agent saw the restore arrive, and gave up at a refusal.

**Fix.** In a fleet that has been restored, each agent renews once after its start, and keeps trying. A mark on the disk would spare those calls, and be one more file that can be lost or stale.

**Cost.** One call for each start of an agent in such a fleet, at most 200 a second.

**Test.** `restore-recovers-a-host.txtar`.
## Agents that do not renew

An agent of 0.3.0 does not know that it should, and a thief's would not. Both still connect to a relay, which has their certificates from the handshake.

**Fix.** In a fleet that has been restored, a relay asks the leader which numbers have no record, and shows it the certificates of such hosts. The leader verifies each as if the host had called, so a stolen relay can make up none.
To show every host's certificate would have been simpler, and 120,000 calls after each restart of the relays.

**Cost.** In such a fleet, one call from a relay in every 2 s in which a host has connected to it.

**Test.** The end of `restore-recovers-a-host.txtar`, and the script with `CASE=released`.
