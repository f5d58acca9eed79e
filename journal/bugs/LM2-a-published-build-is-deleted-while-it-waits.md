# LM2. A published build is deleted while it waits

Found by a tester (a model), at the limits.

## How it showed

A frontend waited for its backend while CI published 210 later commits. When its turn came, its build was gone, and CI could not replace it. Under `run.once`, the fifth of 210 migrations never ran.

## Cause

Only the newest 200 waiting commits kept their builds, which suits builds that can be made again. `publish` took a forgotten build for a kept one.

## Fix

A published build is kept while no later one may be able to carry its commit: see [one horizon](../one-horizon.md). A waiting commit whose published build has been forgotten waits for CI again, so a later build carries it, or CI can publish another. A build that is not yet ready is kept while it may be uploading.

## Cost

Stores hold up to 2,000 more builds for such a service, and `publish` refuses later ones. When stores are full, builds under `after` are still given up as a last resort, and `audit` names them. Those under `run.once` are not.

## Test

`TestAPublishedBuildIsKeptWhileAnEarlierServiceMayStopAtItsCommit` and the three after it, in `state/horizon_test.go`.
