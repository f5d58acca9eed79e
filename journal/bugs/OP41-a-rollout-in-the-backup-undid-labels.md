# OP41. A rollout in the backup undid later labels

**Found by** a tester (a model), in "operations-3".

**How it showed.** After a restore, a relabelled host stopped a service before any `keep`.

**Cause.** Taking the lost labels back was refused, as if the backup's rollout still counted the host.

**Fix.** Until `keep`, that check passes over lost labels. The order had been accepted, so the rollout had ended.

**Cost.** None.

**Test.** `TestARolloutInTheBackupKeepsNoHostFromItsLaterLabels`.
