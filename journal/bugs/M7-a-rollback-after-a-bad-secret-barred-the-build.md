# M7. A rollback after a bad secret barred the good build

Found by a tester (a model), in "settings".

## How it showed

A plain `rollback` withdrew the last build, and left the secret.

## Cause

It passed over rollouts that had changed only secrets, on purpose.

## Fix

The order could mean either, so it is refused with both commands: `--secret NAME`, and `--rollout` of the build.

## Cost

One more command, if the build was meant.

## Tests

`state.TestARollbackAfterANewSecretMustSayWhatItMeans`.
