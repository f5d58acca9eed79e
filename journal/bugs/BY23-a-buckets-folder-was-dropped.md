# BY23: the folder in a bucket's URL was dropped

**Found by** a tester (a model), in "bytes".

**How it showed.** A store wrote at the top of the bucket.

**Cause.** The library ignores the path.

**Fix.** It is refused, and the message names `prefix=`. Honouring it would have hidden the builds of a store that has used such a URL.

**Cost.** Such a store needs its flag changed before the upgrade.

**Test.** `store.TestAFolderInABucketsURLIsRefused`
