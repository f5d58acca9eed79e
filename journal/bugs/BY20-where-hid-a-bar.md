# BY20. `where` did not say that a sound commit's build was barred

Found by a tester (a model), in "bytes".

## How it showed

A commit that left a rolled-back build as it was, was only "on top of" one that "has failed too".

## Cause

That of BY15.

## Fix

That of BY15. If the build is the same, the answer says so and names `unbar`.

## Cost

None.

## Tests

`rollout.TestABarredCommitOnTopOfAFaultHasFailedAndSaysWhy`.
