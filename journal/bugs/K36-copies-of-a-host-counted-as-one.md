# K36. A rollout succeeded on the health of one of several copies

**Found by** a model that read the journal.

**How it showed.** Machines that were copied from an enrolled host replace each other's connection. `status` [named them](../copies-of-a-host.md), but a success counted that host as healthy if whichever copy was connected gave a proof.

**Cause.** The finding was only shown, and no decision asked for it.

**Fix.** Until a minute after the last report of it, such a host counts as missing, like a silent one. If the 99.5% can still be met, the success lists it with the reason. Otherwise the rollout opens no further wave, and names the host and `hosts exclude`.

To refuse the copies was rejected earlier, since no rollback would then reach them. To leave the host out only of the last attestation would have sent a build to every host that could not succeed.

**Cost.** In a fleet of under 200 hosts nothing ships while copies run, and for the ten minutes that the finding lasts, unless the host is excluded. No format has changed.

**What remains.** Copies are found only once each has come back to the relay, 10 s after the later one began at the soonest. They take up one place of the 0.5%, however many they are.

**Tests.** `TestARolloutThatNeedsACopiedHostWaitsAndSaysWhy`, `TestASuccessListsACopiedHostAsMissing`, and `copied-host.txtar` on real processes.
