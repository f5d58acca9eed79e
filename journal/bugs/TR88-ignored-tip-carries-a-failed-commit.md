# TR88. An ignored tip carries a commit that CI has failed

Found by a tester (a model), in "gate-fixes".

## How it showed

After `publish --failed`, the build of the next, ignored commit went to every host.

## Cause

TR16's fix took a failed commit for one that awaits its build.

## Fix

Only one of which CI has said nothing counts.

## Cost

None.

## Test

`TestAnIgnoredTipCarriesNoCommitThatCIHasFailed` in internal/control/state.
