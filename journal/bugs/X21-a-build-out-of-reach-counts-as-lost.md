# X21. A published build counts as lost while its buckets are out of reach

Fixed. It broke D45 of [the promises](../../test/check/PROMISED.md).

## How it showed

By reading, and then by giving a leader the inventories of such stores. Two minutes later other bytes were accepted for the commit. It is what
[X-lost](X-lost-a-published-build-replaced-too-soon.md) had left.

## Cause

A store with an empty disk that cannot list its bucket named no builds, like one that has none.

## Fix

From its start until it has listed its remote bucket, a store marks its inventory as incomplete. The leader counts such a store as absent for the builds that it last held, so those are neither ready nor lost.

To go by the store's word that it is failing would not do. It sends its first inventory before its first attempt on the bucket has failed, or while that hangs. And a store with a full disk is failing too, although it knows what it has lost.

The store's test showed a second cause. A store that was being stopped sent an inventory without its build in 6 runs of 10, so the leader forgot that it had held it. It now sends none once it is stopping.

## Cost

`Inventory` has a new field, `incomplete`. A store of version 0.1.0 does not set it, so there only the minute protects a build, as in X-lost.
If a bucket is gone for good, its store must be given another or be revoked before a commit can have other bytes, unless somebody runs `fleetwave rebuild`.

## Tests

`rollout.TestABuildIsNotLostWhileAStoreThatHadItHasYetToListItsBucket` and `store.TestAStoreSaysThatItsInventoryIsIncompleteUntilItHasListedItsBucket` fail without the fix.
The reproduction had given the leader only a failing store's inventory. These two show what a real store sends, and what the leader makes of it.

## Attacked

Somebody else attacked the fix, and it stays as it is. The leader's test fails without the leader's part. The store's fails without the mark, and in 7 runs of 8 without the second change.
With both it passed 100 runs of 100, ten at a time on four busy cores. It is skipped where `versitygw` is missing.

Only read:

- A commit that Fleetwave builds itself is built again as before. That goes by the builds which the stores name, and ignores the mark.
- The mark only makes a store absent for a build that it once held and does not name. Such a store did not count before either, so no build becomes ready later.
- While the mark lasts, the status does not name a lost stable build. It names the store as failing, once an attempt on the bucket has failed.
- A controller of version 0.1.0 refuses unknown fields in commands and in its saved state. An inventory goes into neither, so it ignores the field, as it does `unchecked` and `failing`.
