# OP74. `keys retire` stranded a forgotten service if the relays had restarted

**Found by** a tester (a model), in "operations-4". It is what was left of OP42.

**How it showed.** After a power cut and a restore, `keys retire` went through, and `keep` could no longer verify the goal of a service that was newer than the backup.

**Cause.** Only the relays' goals were asked, and those are in memory.

**Fix.** A service also counts as forgotten if a store keeps a forgotten build of it, and no relay knows of its deletion. Hosts were not asked, since the thief of one host could then put off every retirement.

**Cost.** A service that was made after the backup and deleted just before the loss may have to be applied and deleted again first.

**Test.** `TestAServiceThatOnlyAStoreKnowsIsLost`, and the script.
