# CO51. The hosts of a service that was deleted and applied again were called healthy

Found by a tester (a model), in "core-2".

## How it showed

`hosts` said "healthy on" the former build, and nothing ran.

## Cause

The leader dropped the aggregates of a deleted service, and kept the last from before. Relays send only changes.

## Fix

It takes the aggregates of deleted services too.

## Cost

None.

## Tests

`rollout.TestAServiceThatIsAppliedAgainInheritsNoReports`.
