# X20. Controllers with very slow disks elect no leader

Open. It breaks B9 of [the promises](../../check/PROMISED.md).

## How it showed

In virtual time, a bare majority whose synced writes took 5 s had no leader after 45 minutes. It is what [X-slowvote](X-slowvote-no-leader-on-slow-disks.md) has left.

## Cause

A candidate and its voter each make three writes, and the candidate's timeout stops growing at 4.8 s.

## Fix

None has been tried. The timeout could go on growing, which would slow the recovery from elections that fail for other reasons.

## Tests

`knownbugs/run X20`.
