# K26: A hung program without a stated drain holds a rollback up

**Found by** a model that read the documents and the journal.

**How it showed.** A service with data that 0.4.0 had stored without `drain` was waited for without limit.

**Cause.** Nothing ever made its owner choose.

**Fix.** `upgrade --finish` is refused until every such service states one. To refuse its rollouts too would have stopped trains at the upgrade.

**Cost.** One more step before an upgrade is finished.

**Test.** `TestAServiceWhoseHomeHasBecomeDataLacksADrainUntilItStatesOne`.

**Still open** until then. A program that saves and one that hangs [look the same](../no-full-fix.md).
