# X-bucket. `doctor` called the stores ok while their buckets were down

## How it showed

During an outage of S3 neither store could keep a build, and `doctor` said that they worked.

## Cause

A store counted as working if it was connected to the leader.

## Fix

A store's inventory says whether its last attempt on the bucket failed, and `status` and `doctor` name such a store. A local disk that is full or refuses writes is not always reported in this way.

## Cost

One new field each in `Inventory` and `DescribeResponse`.

## Tests

`store.TestAStoreSaysThatItsBucketIsDownAndCatchesUpAfterwards`, and a case among the tests of `diagnosis`.

## Attacked

Somebody else read the fix and ran nothing new. No fault was found.
