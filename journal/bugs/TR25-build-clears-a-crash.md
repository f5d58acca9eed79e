# TR25. A build clears a crash once the canaries are gone

Found by a tester (a model), in "trains".

## How it showed

`canary` was taken out of the file, and a commit that was held for crashing shipped.

## Cause

Without canaries, a round only builds.

## Fix

A commit that is left out for failing on hosts has no round while no canary can try it, and joins no round of the whole branch.

## Cost

It stays held until canaries return, or it is freed or reverted.

## Test

`TestABuildAloneFreesNoCommitThatHasCrashed` in internal/control/rollout.
