# CN126: a store that missed a rebuild gave the failed build's log

**Found by** a tester (a model), in "connectors-3".

**How it showed.** `logs build` printed a failure for a commit that had been built again, and had shipped.

**Cause.** A rebuild's log replaces the earlier one, and the nearest store was believed.

**Fix.** The reader asks every store when the build of its log began, and reads the newest. The first try went by the last write: see [BY40](BY40-a-paused-store-gave-the-old-log.md). Naming logs by attempt would have hidden them from the command of 0.3.0.

**What remains.** If the only store with the newer log does not answer, the older is printed.

**Cost.** One field. `logs build` waits 2 s for a store that hangs.

**Test.** `store.TestAStoreThatMissedARebuildIsNotAskedForItsLog`
