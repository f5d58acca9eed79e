# O20. `plan` announced a rollout that `apply` did not start

## How it showed

After a secret's new version had been rejected, `plan` said that the unchanged file would start a rollout, and `apply` that the run section had changed. For a frozen
service both announced a rollout too.

## Cause

`plan` took the newest version of every secret, and neither command looked at the freeze.

## Fix

The controllers name the secrets whose newest version is rejected, and say whether the service is frozen. Both commands go by that.

## Cost

Two new fields in `PendingSettings`.

## Tests

The script `plan-and-apply-agree`.

## Attacked

The reproduction was run again by somebody else, and it held.
On real processes the two commands also agreed with what then rolled out for a rejected file that was applied again, another change beside a rejected secret, held settings, and a secret that was set again.
