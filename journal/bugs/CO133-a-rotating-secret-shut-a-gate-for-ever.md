# CO133. A rotating secret shut a gate for ever

**Found by** a tester (a model), in "core-fixes-2", who tried to break the fix of [CO70](CO70-a-release-passed-after-going-back.md). That page has the cause and the mend, and the tester's script shows it.
