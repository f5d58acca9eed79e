# CN188. A query by `$build` compared new settings with themselves

Found by a tester (a model), in "connectors-5".

## How it showed

A bad setting passed its early waves, and was rolled back only when every host had it.

## Cause

Both sides had the same build, and so the same query.

## Fix

Such a query is compared with the time before the rollout, in every wave. That is no control for an outage, so a failure ends the rollout as stalled.

The figure still takes in the hosts that have the old settings, so a small wave may not move it enough. Only `$hosts` can tell those apart.

## Cost

Bad settings that only such a comparison shows are rejected in a later rollout, and not in the first.

## Test

`TestAQueryByBuildDoesNotCompareNewSettingsWithThemselves` in internal/control/rollout.
