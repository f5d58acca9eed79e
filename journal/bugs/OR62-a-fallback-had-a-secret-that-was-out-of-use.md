# OR62. A fallback had a replaced secret that was out of use

Found by a tester (a model), in "order-fixes".

## How it showed

The stable release no longer used a secret. That was set again, and a fallback started with the old value.

## Cause

The fix of SE2 knew only versions that had succeeded.

## Fix

Such a release is no fallback.

## Cost

A crashing program is then only restarted.

## Tests

`state.TestNoFallbackHasAReplacedSecretThatTheStableReleaseDoesNotUse`.
