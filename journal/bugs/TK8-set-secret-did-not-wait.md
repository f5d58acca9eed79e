# TK8: `set --secret` exited with 0 before any host had the value

**Found by** a tester (a model).

**How it showed.** The command returned at once, even for a value that was then rejected. A job that revoked the old password took the service down.

**Cause.** It never looked at `--detach`, and never waited.

**Fix.** It waits until every stage has the version, and exits with 3 if that is rejected.

**Cost.** The command takes as long as the rollouts, unless it is given `--detach`.

**Test.** `cmd/fleetwave/testdata/set-secret.txtar`
