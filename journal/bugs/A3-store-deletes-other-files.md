# A3. A store deleted other people's files in its bucket, and two stores could share one

## How it showed

A file at `builds/release-1.0/app.tar` in a store's `--bucket` was deleted, in a folder and in S3. `ship --fetch-base` did the same in its folder.
Two stores with one bucket both started, and a build was ready with one copy.

## Cause

The cache and the store took every name under `builds/` for a build, and nothing said whose a bucket was.

## Fix

Only what has the name and the contents of a build is deleted. The name alone is not enough, since other tools name folders after hashes too.
The permissions of an existing `builds` folder are left as they are.

A store writes its name and its fleet's into `fleetwave-store` before it uses a bucket, and exits if it finds another's. In an object store it
looks again before each removal, and a removal that fails is now tried again. A bucket of version 0.1.0 has no name, and is taken unless its builds are another fleet's.

## Cost

One more file in the bucket, so a policy that allows only `builds/*` must allow `fleetwave-store` too. One more request for each removal from S3.
A store that is given a new name and keeps its folder does not start until that file is deleted, and says so.

## Tests

`store.TestABucketBelongsToOneStore`, `store.TestOtherObjectsInABucketAreLeftAlone` and `cache.TestKeepLeavesWhatTheCacheDidNotMake`.
`cache.TestKeepRemovesTheRest` expected any folder to be deleted, and now plants what a crash leaves of a build. `store.TestS3` now waits for `builds/` to empty, and not the whole bucket.

## Attacked

It held. Four stores claimed one bucket at once, 30 times in a folder and in S3, and it always had one owner (`store.TestOnlyOneOfTwoStoresThatStartTogetherGetsABucket`). A removal that failed in an outage was repeated.
An object store without conditional writes was not tried. The changes to `TestKeepRemovesTheRest` and `TestS3` were read, and are as strict about builds.
