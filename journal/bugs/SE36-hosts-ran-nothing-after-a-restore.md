# SE36. After a restore, serving hosts were said to run nothing

Found by a tester (a model), in "settings".

## How it showed

`hosts` said "runs nothing" of a build from after the backup, and `status` showed the backup's build as 3/3 healthy.

## Cause

As for BY13 and BY11.

## Fix

Such a host "runs a release that is not on record", and is neither healthy nor down. Hosts report a release by its digest, so the build cannot be named.

## Cost

The new field `serves_unrecorded`.

## Tests

`rollout.TestAReleaseThatIsNotOnRecordIsNeitherNothingNorHealthy`.
