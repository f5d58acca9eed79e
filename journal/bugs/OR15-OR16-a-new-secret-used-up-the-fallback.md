# OR15. A new secret used up the fallback

Found by a tester (a model), in "orders".

## How it showed

After `secret set`, a build with a late fault fell back to itself, and no host served. Hosts had also deleted the build before it (OR16).

## Cause

The fallback was the newest release with another id, and a secret or a setting changes the id.

## Fix

It is the newest with another build, which a stage now keeps however many settings follow. Only if there is none do earlier settings serve.

## Cost

The success of new settings may wait some seconds for the permits of the release before, which is no longer the fallback.

## Tests

`state.TestTheFallbackIsAnEarlierBuildWithThePresentSecrets`.
