# HB1, HB2, HB8: Programs were given data that nobody had verified

**Found by** a tester (a model).

**How it showed.** After an agent's restart no reader of data in memory could start (HB1). After `--data` was emptied, data was never fetched again (HB2). New programs started on damaged data, and succeeded (HB8).

**Cause.** Only a program's own build was verified before a start. The agent asked the cache for the folder of its data, which is right only after a verification.

**Fix.** See [verified-folders](../verified-folders.md).

**Cost.** Each start of a reader reads its data, unless that is pinned or has just been verified for its activation.

**Test.** `data-is-verified.txtar`, and the three scripts.
