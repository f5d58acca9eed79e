# GE4. A hold missed a build that was still being uploaded

Found by `fleetwave-lab explore --days --seed 207`.

## How it showed

`ship --build` and `hold` of its commit were both confirmed, and the commit shipped.

## Cause

A build had its commit only once its builder had reported it.

## Fix

An upload that is registered for a commit counts as well.

## Test

`TestABuildHasItsCommitBeforeItsBuilderHasReported` in internal/control/state.
