# X-blocked. `status` did not say that the canaries could not start a build

## How it showed

Something else had the service's port on both canaries. For two minutes, until the run was cancelled for lack of progress, `status` and `where` said only that the run was under way. `doctor` and `hosts` had the reason.

## Cause

Only the hosts that count were searched for those that can start no program.

## Fix

The wait for the canaries names those that are blocked, with the error of one, in the words that are used for other hosts.

## Cost

None.

## Tests

`rollout.TestStatusAndWhereSayWhyCanariesCannotStartABuild`.
