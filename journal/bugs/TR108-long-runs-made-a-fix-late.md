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
