# CL3, UW8: commands exited with 1 after their order had run

**Found by** two testers (models).

**How it showed.** `ship --each` shipped all shards but one, whose file was still being written, and exited with 1, which means that no order was sent (CL3). So did a tryout that failed, and a hotfix that did not build (UW8).

**Cause.** Only the code 4 was corrected once an order had been carried out.

**Fix.** `withOrdersExitCode` corrects 1 too, for every command. `ship --each` reads every shard before its first order. A failed tryout or hotfix exits with 3.

**Cost.** `ship --each` begins to upload only once all shards have been hashed, and holds all their manifests meanwhile. Scripts that expected 1 from `try` or `hotfix` must change.

**Test.** `TestNoCommandDeniesAnOrderThatHasRun`, `try.txtar`, `hotfix.txtar`, and the scripts.
