# X100. A fix was barred for what the build before it had done on its hosts

Fixed for a query that spells out its range. Other comparisons that look back beyond `$window` are part of [X74](X74-compared-with-a-barred-builds-time.md#what-is-left).

## How it showed

In the leader's test rig, during the attack on X74. A bad build was barred in its first wave by a query such as `rate(errors{host=~"$hosts"}[5m])`. Its fix followed at once, and was barred too.

## Cause

The fix's first wave took the same hosts, whose five minutes still had the bad build's errors. The old hosts had none, so they were no fair control.

## Fix

If a query has a fixed range and no `$build`, an early wave bars only in a rollout that has a fresh baseline. Otherwise the rollout stalls, and the stage pauses as in X74.

## Cost

With such a query, the fix can wait five minutes, and so can each bad build that closely follows another before it is barred.

## Test

`rollout.TestAFixIsNotBarredForWhatTheBuildBeforeItDidOnItsHosts` fails without the fix.

## Attacked

Somebody who had not written the fix read it, and saw the test fail on the code before it. Nothing was found in this part; [X74](X74-compared-with-a-barred-builds-time.md#attacked) has what was found in the pause. It has not been tried on real processes.
