# OP46: after a restore, hosts were sent to a build that nobody had

**Found by** a tester (a model), in "operations-3".

**How it showed.** A second rollback, or `keep --recorded`, led to the backup's build, which the stores had deleted. Hosts served the barred one on.

**Cause.** The goal has only two releases in full, so the backup's came next. Only `rollback --to` asked whether a store had its target.

**Fix.** Both are refused if no store has the build and hosts have run others since. Refusing every rollback to a build that no store has would be wrong: hosts keep their last one, and must go back to it with all stores lost. The goal's older releases cannot be adopted, since it has only their ids.

**Cost.** That refusal. `ship --build` reaches any build that the stores have.

**Test.** `state.TestAfterARestoreNoOrderLeadsToABuildThatNobodyHas`

## What the fix broke

A tester (a model) saw by reading that a gap in the sequences, which any abort leaves, refused the way back to the goal's own fallback. `keep` now notes where the goal named no earlier release (`state.TestAfterARestoreHostsGoBackToTheirFallbackWithoutAnyStore`).
