# TR108. Long canary runs made a fix late

Found by a tester (a model), who read the fix of M3.

## How it showed

With four waves of four minutes, the fix for a crash in the last needed a canary run of over twelve minutes, and missed the 30.

## Cause

A long run was bounded only by eight bakes.

## Fix

Three of them must fit into 25 minutes, beside a build and the waves' bakes. A service with long bakes therefore has no long runs.

## Test

`TestLongRunsDoNotMakeAFixLate` in internal/control/rollout.

## The cause

That bounded the harm, but any verdict after the first wave still passed for a late fault. The leader now notes if the hosts that failed had all joined in the open wave, and had not been through its bake. Such an ending calls for no
long runs: `TestAFailedStartInALateWaveCallsForNoLongRuns`. A leader that has not seen that wave open cannot tell, and asks for them as before.

**What the fix broke.** Its mark was at first part of the ending. A controller of an earlier version does not record it, so an ending changed during an upgrade, as the check `new-version-one-by-one` showed. It is now a field of the rollout.
