# OP20. An emptied `--data` brought back the old agent, with empty folders

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After an `upgrade` and an emptied `--data`, a program served on an empty home. At its next start it had the former one, without the writes in between.

**Cause.** The rolled-out agent is kept in `--data`, so the installed one of 0.3.0 runs first, and knows no records.

**Fix.** Only in part. The new agent refuses to choose between two folders that have files, so neither's writes vanish. It cannot prevent the first, empty start: no code of this version is left on the host then. An upgrade step says to install the package first.

**Cost.** Such a host starts nothing for the service until an operator has moved one folder away.

**Test.** `TestTheFoldersOfAnEarlierAgentThatRanMeanwhileAreNotPassedOver` in internal/host/volume.

**Two more ways were weighed, and not built.** Relays could withhold goals from a host whose agent is older than the rolled-out one. But a new host looks just the same, and so does one that cannot be upgraded, which would then never serve.
Or the new agent could make the identity unreadable to 0.3.0 once `--data` is empty. That takes all of the host's services down until somebody installs the package there, since not even an upgrade would reach it.
