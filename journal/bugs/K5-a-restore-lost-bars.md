# K5: a restore lost bars

**Found by** reading the code (a model), and shown by a tester (a model), in "settings".

**How it showed.** A build that had failed shipped again.

**Cause.** The goal listed 16 withdrawn builds, and none that only a verdict had barred.

**Fix.** See [the rule for `keep`](../keep-by-content.md). It lists digests of the last 128 bars. Older ones that the backup lacks are known to no node.

**Cost.** A goal is up to 2.8 KB larger.

**Test.** `state.TestKeepBringsBackTheBarsOfVerdictsAndOfManyRollbacks`
