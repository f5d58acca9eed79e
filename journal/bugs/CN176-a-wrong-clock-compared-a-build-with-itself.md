# CN176. With a wrong wall clock, a build was compared with itself

Found by a tester (a model), in "connectors-5".

## How it showed

The controllers' clocks were a minute ahead of Prometheus's, so the time before the rollout was its present, and a bad build succeeded. An hour behind, a sound one found no data.

## Cause

The leader's wall clock gave the query's time.

## Fix

Prometheus's answer about the present bears its own time, and the query about the past is moved by the difference. In case a controller's clock has been set meanwhile, the baseline is the earlier of
what the wall clock and fleet time say. Fleet time alone would not do, since it can stand still in an outage, and the baseline would then fall inside the rollout.

## Cost

None. A command's `as_of_unix_ms` is by the leader's clock, which the command can read too.

## Test

`TestThePastIsAskedForByPrometheussOwnClock` in internal/control/analysis, and `TestAWallClockThatIsSetBackDoesNotMoveTheBaselineIntoTheRollout` in internal/control/rollout.
