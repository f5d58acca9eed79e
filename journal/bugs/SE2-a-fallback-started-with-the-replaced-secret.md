# SE2. A fallback started with the replaced secret

Found by a tester (a model), in "settings".

## How it showed

A host whose program kept crashing started the earlier build with the old password.

## Cause

The goal named the stored release, with the versions that it had.

## Fix

The goal gives the fallback the newest versions that have succeeded in its stage. If those may not suit it, or would reach more hosts, there is no fallback. A host that is cut off passes over remembered releases with older secrets.

## Cost

In those two cases a crashing program is only restarted.

## Tests

`state.TestTheFallbackIsAnEarlierBuildWithThePresentSecrets`, `reconcile.TestAHostThatIsCutOffReturnsToNoFormerDataUserOrSecret`.
