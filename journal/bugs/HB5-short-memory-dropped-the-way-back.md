# HB5: A host that was short of memory and disk could not roll back

**Found by** a tester (a model) of hosts.

**How it showed.** A bad build filled its `/tmp` and leaked memory. The agent dropped the previous build from memory, and the disk had only its deltas.

**Cause.** A build was evicted without asking whether it could be written.

**Fix.** It stays in memory if the disk has no room for it.

**Cost.** With both a full disk and `--build-memory`, that memory is not given back. A disk that fills between the eviction and the writing still has the old effect.

**Test.** `TestABuildForWhichTheDiskHasNoRoomStaysInShortMemory`, and the script.
