# TR16. The published build of an ignored tip never ships

Found by a tester (a model), in "trains".

## How it showed

CI built only the tip of a push. `publish --wait` exited with 0, and the fix before the tip never shipped.

## Cause

`publish` uploaded nothing for an ignored commit, and no train would have taken it.

## Fix

If the last commit that counts before it has no build, the build is uploaded, and the tip is no longer ignored.

## Cost

One more call for an ignored commit. The command line of 0.3.0 still skips it.

## Test

`TestThePublishedBuildOfAnIgnoredTipCarriesTheCommitsBeforeIt` in internal/control/state.
