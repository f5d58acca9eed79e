# X-lost. A published build could be replaced while the stores were only restarting

Fixed, together with [X21](X21-a-build-out-of-reach-counts-as-lost.md).

## How it showed

An hour after a build was published, the stores sent inventories without it, as they do after a restart. Other bytes could take its place at once.

## Cause

The minute of waiting counted from the build's registration, and a store that was still hashing looked like one that had nothing.

## Fix

The minute counts from the loss. A store names the builds that it has yet to check, and those are neither ready nor lost, nor built again.

## Cost

One new field each in `Build` and `Inventory`. With stores of 0.1.0 only the minute protects a build.

## Tests

`rollout.TestAPublishedBuildCanBeReplacedOnlyAMinuteAfterItsLoss`, `rollout.TestABuildThatAStoreIsCheckingIsNeitherReadyNorLost` and `store.TestARestartedStoreNamesTheBuildsThatItHasYetToCheck`.

## Attacked

A store on S3 that came back with an empty disk named none of the builds that it was fetching from its bucket, so they counted as lost. It now names them (`store.TestAStoreWithAnEmptyDiskNamesTheBuildsThatItIsFetchingFromItsBucket`).
By reading, a store that has an empty disk and cannot reach its bucket either still looked like one that has nothing. That is X21.
