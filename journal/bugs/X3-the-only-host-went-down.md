# X3. A service's only host went down in a rollback

Fixed: [a healthy program is not stopped on a guess](../keeping-a-healthy-program.md). This page describes the rule that came before.

## How it showed

A build migrated its database and was rolled back. The earlier build no longer started. After half of `rollback_deadline` the only host stopped the healthy program, and then
served nothing. Version 0.1.0 had kept it.

## Cause

The fix of [H14](H14-bad-build-blocks-its-rollback.md) has some host find out whether a program is in the way by stopping it. That cannot be undone, and here there was no other host.

## Fix

The last healthy program of a service is not stopped on a guess. Each grant says whether the service is healthy on at most one host, so this also covers a service whose other hosts are dead.
When a start fails beside the serving program, the supervisor looks at what that holds (`supervisor/hoarding.go`): an exclusive lock on a file, the name of an abstract Unix socket, or
the host's threads. If it finds one of them the program is stopped as before. If not it stays, and `status` says why. An unhealthy program is stopped as before.

On real processes, the first case now goes on serving, and one whose program holds a lock that the earlier build needs is back on that build in time.

## What is left

No rule can be right in every case. Take two histories in which v2 is healthy and rolled back, and v1 exits beside it.

1. v1 needs a lock that v2 holds. P5 requires that v2 be stopped.
2. v2 has migrated the database. P3 requires that v2 be kept, and P4 and P5 forbid starting it again once it has been stopped.

If v2 holds a lock on the host in both, the host sees the same, stops v2, and is wrong in the second. If the lock is in the database, it sees the same again, keeps v2, and is wrong in the first,
as version 0.1.0 was. Where nothing is seen, keeping is the smaller mistake: the rollback is reported as overdue, and killing the program mends it.

Pausing v2 for a try of v1 does not tell the two apart, since a paused program keeps its locks.

## Cost

Grants have a new field, `last_healthy`, and so has a supervisor's program, `hoards`. Under a leader of version 0.1.0 the host stops the program, and under a supervisor of that version it keeps it.
Each failed start reads the serving program's descriptors in `/proc`.

## Tests

`reconcile/testdata/last-healthy.txt`, `rollout.TestPermitsSayWhenOnlyOneHostIsHealthy`, and those in `supervisor/hoarding_test.go`.

## Attacked

Somebody else read the fix, and the two histories. They hold: a build that needs both the lock and the old database fails in the same way until the program has been stopped.
By reading, a last healthy program that has used up the host's memory is kept too. And healthy canaries, or hosts of other stages, count as the service's others, so a stage's only host may still stop its program on a guess.

`explore` reported two stops as breaches of P3: seed 93001698 at 3b79dee6, and seed 93400123 with `--with canaries,reverts` at a40a71bb. In both the checker was wrong. An operator had rolled back a success that changed only
the settings, the earlier release had failed to start beside the program, and half of the deadline had passed. The checker knew a withdrawal only by the goal's list of builds, which such a one is not in.
It now follows the rollout (`explore.TestAProgramWhoseSettingsWereRolledBackMayBeStoppedForItsSuccessor`).

A second reader agrees that the checker was wrong: the documented rule speaks of a program that has been rolled back, whatever its rollout changed. The test fails with the old checker.
But the checker was laxer than that rule, before the change too. It counted half of the deadline from the program's start, so a host that was altered to wait only an eighth of it passed that test.
It now counts from the commit of the rollback or withdrawal, and catches hosts that wait a quarter or an eighth. The two seeds above and 150 new ones pass. For a canary run's program it still counts from the start.
