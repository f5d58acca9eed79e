# OP14: an outage of a bucket counted as damage

**Found by** a tester (a model), in "operations".

**How it showed.** After 45 s without its bucket, a store counted every build as damaged.

**Cause.** Any error of a check counted.

**Fix.** A check that could not read the bucket counts as a failure. The build still leaves the inventory until the bucket answers.

**Cost.** None.

**Test.** `store.TestAnOutageOfTheBucketIsNoDamage`
