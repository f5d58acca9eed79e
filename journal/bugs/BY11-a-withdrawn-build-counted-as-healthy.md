# BY11. Hosts on a withdrawn build counted as healthy

Found by a tester (a model), in "bytes".

## How it showed

After a rollback `status` showed the earlier build, "3/3" and "idle", and `doctor` nothing, while all hosts served the withdrawn build.

## Cause

Health counted a host that was healthy on any release.

## Fix

`returning` (rollout/overdue.go) is the hosts that owe a return and say that they serve the recalled release. They are not healthy, the state is "rolling back", and a warning names them until the graver problem of a missed deadline takes over.

Counting only hosts that are healthy on their goal was considered. Every ordinary wave would then look like a partial outage, so a host on a sound earlier release still counts.

## Cost

The new field `health.returning`. `health.healthy` is lower during a rollback.

## Tests

`rollout.TestNoReportTakesARollbackForDoneWhileAHostServesItsBuild`. `cli.TestAServiceIsNotIdleWhileHostsServeWhatWasRolledBack`.
