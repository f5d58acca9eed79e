# GE20. After a restore, `where` misses the commits under a dropped tip

**Found by** `fleetwave-lab explore --days`, with seed 4010020, and again with 507060250.

**How it showed.** The second seed broke `where-miscounts`: "it counts 0 hosts with commit-002, and there are 6". Its backup is from the time of commit-001. Two of three stages went on to commit-015, a force push dropped that, and the backup was restored.
The rule differs from the first seed's only because the third stage lacks those commits, so that `where` is right not to call them live.

**Cause.** The fault is the product's, and the checker is right. No builder reports a dropped commit, so the kept release has a tip that the controllers do not know. `lostTipFollows` then gives it only the commits that had shipped by the backup. That is from the seed's trace and the code.

**Not fixed.** A goal names only a release's tip. A builder would have to report that tip's ancestors, if its mirror still has it, or `where` would have to say that it does not know. Neither was tried.

**Test.** The script in test/regressions, which is expected to fail.

**Later.** `where` now says `unknown`: see [one state for a commit](../one-state-for-a-commit.md).
