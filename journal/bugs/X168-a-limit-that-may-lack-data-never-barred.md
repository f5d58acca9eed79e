# X168. A limit that may lack data never barred a build that harms the old hosts

Fixed. It came with the fix of [X147](X147-no-answer-passed-for-a-kept-limit.md), and was never released.

## How it showed

In the leader's test rig, during the attack on X147. A `max` with `if_missing: pass` had data only while there were errors, and a bad build caused them on the old hosts too.
It was rolled out and back nine times in 40 minutes, and never barred. Before that fix it was barred in its third rollout.

## Cause

No data of the stable build alone, followed by a broken limit on the old hosts, counted as an outage. But under such a limit, a stable build that is well has no data.

## Fix

It counts only if the stable build has had to pass the comparison on data. That is already the rule for the old hosts, and what the service file's reference says.

## Cost

Under such a limit a lasting outage could bar a sound build again, if the one query about the stable build alone timed out.
The attack on this fix mended that, by telling an empty answer from none ([X186](X186-a-timeout-passed-for-an-empty-answer.md)).

## Test

`rollout.TestABuildThatHarmsTheOldHostsIsBarredByALimitThatMayLackData` fails without the fix.
