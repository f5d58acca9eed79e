# BY6: a slow bucket made an upload give up

**Found by** a tester (a model), in "bytes".

**How it showed.** It failed with "it has stored nothing for 1m30s", while the bucket took bytes without a pause.

**Cause.** Receipts told only of the store's local cache.

**Fix.** They count what the bucket has taken too.

**Cost.** A new field in receipts.

**Test.** `TestWhatABucketTakesCountsAsProgress` tests the count, and the tester's script the whole.
