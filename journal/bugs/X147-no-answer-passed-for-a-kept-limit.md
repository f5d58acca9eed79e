# X147. No answer about the stable build passed for a kept limit

Partly fixed. What is left is part of [X71](X71-an-outage-fails-a-comparison.md#what-is-left).

## How it showed

During the attack on [X71](X71-an-outage-fails-a-comparison.md), in the leader's test rig and on real processes. An outage broke a `max` on every host, and the query about the old hosts timed out. A sound build was barred.

## Cause

Only a bad result about the stable build stood in the way of a bar, although missing data must never count against a build.

## Fix

If the stable build has passed the comparison on data, a lack of data about the old hosts leaves the wave without a control, and the rollout stalls.
After the pause, a lack of data about the stable build alone does not allow a bar if the old hosts then break the limit.
It does if they have no data either, or a stable build that no longer has any would keep every build from a bar. So an outage in which the stable build's query fails every time, and the new build's never does, can still bar after the pause.

## Cost

A bad build beside old hosts without data is barred in its third rollout, over five minutes later.

## Tests

`rollout.TestNoAnswerAboutTheStableBuildDoesNotShowThatItKeptALimit` and `limits` in `check/fleet` fail without the fix. `TestABadBuildIsBarredByALimitThatNeverHasDataOfTheStableOne` shows the cost.

## Attacked

Together with [X145](X145-an-unjudged-last-wave-was-the-baseline.md#attacked). Both tests in the rig fail with the fix taken out; `limits` was not run again.
Under a limit that may lack data, a build that harms the old hosts was never barred ([X168](X168-a-limit-that-may-lack-data-never-barred.md)). So the rule for the time after the pause now also holds only if the stable build has passed on data.
