# CN172 = CO150. A build that was under way passed a new `verify`

Found by two testers (models), in "connectors-5" and "core-5".

## How it showed

`apply` added a check while a commit was being built. That build went to every host unchecked.

## Cause

Only the loss of its claim stopped the old job, and a claim is known by the builder's name. Another job of that builder, or a new leader, renewed it. A late success was then taken.

## Fix

A result names the commands that made it, by a digest, and counts only if the service still has them. The attempt's number would not do: rounds and probes have none, and a failure elsewhere raises it too.

## Cost

The outdated job may run to its end. Builders of 0.3.0 send no digest, and keep the bug until they are upgraded.

## Test

`TestABuildThatWasUnderWayCountsOnlyIfItsCommandsStand` in internal/control/state.
