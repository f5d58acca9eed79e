# CO28: a host started a barred build while `keep` was awaited

**Found by** a tester (a model), in "core".

**How it showed.** It had missed a rollback that the backup had, and the relays had no goal.

**Cause.** The leader said nothing, so the host took itself to be cut off.

**Fix.** It still grants nothing, but names a release that the record has barred. Sending the record's goal would have moved hosts that are behind the backup. That alone did not mend it, since a relay without a goal passed no ask on. It now passes on up to 256 different ones in a batch.

**Cost.** If the bar was lifted after the backup, hosts do not restart that build until `keep`.

**Test.** `rollout.TestAfterALossAHostIsToldOfABarredBuild`
