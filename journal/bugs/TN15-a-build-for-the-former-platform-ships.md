# TN15, U20. A waiting build for the former processor ships

Found by a tester (a model), with an image of two variants.

## How it showed

After a change of `source.platform`, a commit that had been built already shipped with the former variant.

## Cause

The digest of the settings that decide what a build is lacked the platform and the runtime.

## Fix

Builders report a second digest, of those two. A change to either has waiting commits built again, and discards builds that are under way. To extend the first digest would have discarded every result of a builder of 0.5.0.

## Cost

A build that a builder of 0.5.0 has under way during the change is still accepted.

## Test

`TestNoBuildOfAFormerPlatformOrRuntimeShips`.
