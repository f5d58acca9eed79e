# CN171. The build of an ignored commit was dropped in silence after a failure

Found by a tester (a model), in "connectors-5".

## How it showed

A commit's job failed by accident, and an empty commit ran the pipeline again. `publish --wait` exited with 0, and nothing shipped.

## Cause

Since [TR88](TR88-ignored-tip-carries-a-failed-commit.md), an ignored commit carries no commit that has failed. Nobody was told.

## Fix

The first try let the build ship, and so brought TR88 back: a pipeline may skip the tests for a commit outside the paths. The two reports are the same, so `publish` now refuses with exit code 4, and names the order that ships it.

## Cost

While a failed commit has no fix, the jobs of ignored commits on top of it fail too.

## Test

The script `publish` in cmd/fleetwave.
