# BY42: an empty store looked sound while the other was away

**Found by** a tester (a model), in "host-fixes".

**How it showed.** Its `/healthz` answered 200 once the only holder had been away for 30 s.

**Cause.** The fix of OP1 counted only builds that a store in reach has.

**Fix.** The catalogue also says whether a store had the build when it was last heard from.

**Cost.** One field. If a dead store alone had a build, the others are behind until it is revoked.

**Test.** `store.TestAStoreIsBehindByWhatItMissedLostOrHasLongLacked`
