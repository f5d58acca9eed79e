# OP20. An emptied `--data` brought back the old agent, with empty folders

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After an `upgrade` and an emptied `--data`, a program served on an empty home. At its next start it had the former one, without the writes in between.

**Cause.** The rolled-out agent is kept in `--data`, so the installed one of 0.3.0 runs first, and knows no records.

**Fix.** Only in part. The new agent refuses to choose between two folders that have files, so neither's writes vanish. It cannot prevent the first, empty start: no code of this version is left on the host then. An upgrade step says to install the package first.

**Cost.** Such a host starts nothing for the service until an operator has moved one folder away.

**Test.** `TestTheFoldersOfAnEarlierAgentThatRanMeanwhileAreNotPassedOver` in internal/host/volume.

**Two more ways were weighed, and not built.** Relays could withhold goals from a host whose agent is older than the rolled-out one. But a new host looks just the same, and so does one that cannot be upgraded, which would then never serve.
Or the new agent could make the identity unreadable to 0.3.0 once `--data` is empty. That takes all of the host's services down until somebody installs the package there, since not even an upgrade would reach it.

## The relays make it upgrade first

The objection to the first of these was too quick. A new host may as well upgrade first, and one that cannot be upgraded says so.

**Fix.** An agent that has forgotten everything starts nothing without a permit. So a relay withholds a service's permits from an agent that does not say `finds_folders`, until that runs the agent which it is assigned.
It does not if the host remembers a start of that service, if it reports that the upgrade has failed, or if some host there shows that the assigned agent is an old one too.
Withholding goals was rejected: they go out before a host has said anything, and a launcher never does. After 2 s the host asks the other regions' relays, on connections without a report, so the mark is in each ask too.

**Cost.** A host with the package of 0.3.0 starts its first programs some seconds later. An old agent gets no permit over a spare connection from a relay at which only new agents run its assigned release.

**What is left.** If the upgrade fails on a host where it has worked before, the old agent starts programs as it did.

**Test.** `TestAnAgentThatMayMissFoldersUpgradesItselfBeforeItsFirstStart` in internal/relay/aggregate, and the tester's script in both of its cases.
