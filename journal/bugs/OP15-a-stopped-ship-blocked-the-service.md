# OP15: a `ship` that was stopped before its answer blocked the service

**Found by** a tester (a model), in "operations".

**How it showed.** Its rollout waited for a build that nobody uploaded.

**Cause.** The order was given during the upload.

**Fix.** That of BY1: the upload comes first. The script no longer shows it.

**Cost.** As for BY1.

**Test.** cmd/fleetwave/testdata/upload.txtar
