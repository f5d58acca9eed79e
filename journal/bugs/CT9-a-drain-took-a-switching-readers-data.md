# CT9. A drain during a rollback took a switching reader's data

**Found by** a tester (a model), on real processes.

**How it showed.** A host stopped its program in its turn back, lost its data, and kept the shard's turn for minutes.

**Cause.** That of [SD11](SD11-a-last-replica-lost-its-data.md): data was drained wherever no reader was serving at that moment.

**Fix.** The same. Data is drained only where every reader has had its turn to drain.

**Cost.** None.

**Test.** `TestADrainDuringARollbackLeavesASwitchingReaderItsData` in internal/lab/explore.
