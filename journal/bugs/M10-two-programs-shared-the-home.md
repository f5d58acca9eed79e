# M10. Two programs shared the lasting home

**Found by** a model that read the manual, and shown by a tester (a model) in "hosts".

**How it showed.** A store kept its file in `$HOME`, and a ship lost 41 of 115 synced writes.

**Cause.** Only `run.data` and writable mounts counted as data.

**Fix.** Before each start the agent looks into the home. If that has a file outside `.cache` and `.npm`, the old program is stopped first, unless the service's file states `start-first`. Refusing the switch was rejected: a home must block no rollback. A program that writes its very first file there while its successor starts is not protected. Nor is one with only a home spared the kill after its drain.

**Cost.** A service with files in its home pauses at each switch until its file states `start-first`.

**Test.** `TestProgramsShareNoFolderUnlessTheirFileHasChosenThat` in internal/host/agent. `TestCachesAndEmptyFoldersDoNotPutAHomeInUse` in internal/host/volume.

A tester (a model) then showed what is left. One stray file makes every switch a pause (HO71). A first write during a switch is lost (HO72), and a store in its home is killed after the default drain (HO73).
Ignoring more files would narrow the first and widen the second, so they were left as they are.
