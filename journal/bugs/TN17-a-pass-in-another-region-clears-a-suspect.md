# TN17. A pass in another region clears a suspect

Found by a tester (a model), with a canary in each of three regions.

## How it showed

A commit crashed at every start in one region. Its round gave that region's canary to the control, so the commit passed elsewhere and went to the waves.

## Cause

Any pass of the suspect's side ended the round, and made up for the build's earlier failure.

## Fix

Such a pass is set aside unless the control has failed there too. The suspect then runs by itself, on the canary that its control has just passed on: see [stuck canaries](../stuck-canaries.md).

## Cost

One more bake for a suspect that passes, if its region has a single canary. If no canary there is working, a pass elsewhere still counts.

## Test

`TestAPassInAnotherRegionDoesNotClearASuspect` and `TestASuspectThatFailedOnceOnARegionsOnlyCanaryIsClearedThere`.
