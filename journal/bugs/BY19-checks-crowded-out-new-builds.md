# BY19: checks of a bucket crowded out new builds

**Found by** a tester (a model), in "bytes".

**How it showed.** A build that needs 4 s took 77 to 84 s.

**Cause.** The next check began by a timer, and not at the end of the last.

**Fix.** A check begins once the last has ended and been paid for, and has 8 of the 64 requests.

**Cost.** A distant bucket is checked more slowly.

**Test.** `store.TestASlowBucketIsCheckedOneBuildAtATime`
