# TR23. A new commit was said to have been taken back

Found by a tester (a model), in "trains".

## How it showed

After `delete` and `apply`, `where` named a withdrawn rollout of the deleted service.

## Cause

Commits are numbered afresh and rollouts are kept, and `where` compared numbers.

## Fix

`withdrawnCarrier` looks only at rollouts that were accepted after the commit was seen.

## Cost

None.

## Tests

`rollout.TestAServiceThatIsAppliedAgainInheritsNoReports`.
