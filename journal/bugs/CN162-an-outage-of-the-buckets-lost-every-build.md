# CN162: an outage of the buckets counted as the loss of every build

**Found by** a tester (a model), in "connectors-4".

**How it showed.** `rollback --to` was refused, and both stores could be retired.

**Cause.** A build that could not be checked left the inventory, as a damaged one does.

**Fix.** It is reported as unchecked, so the controllers count the store as an absent holder.

**Cost.** None.

**Test.** `store.TestABuildWhoseBucketCannotBeReadIsUncheckedAndNotLost`
