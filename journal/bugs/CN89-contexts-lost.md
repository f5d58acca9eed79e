# CN89: contexts that were saved at once were lost

**Found by** a tester (a model), in "connectors".

**How it showed.** Of twenty `context add`, ten were left.

**Cause.** The file was read and rewritten with no lock.

**Fix.** `changeContexts` locks it, for `login` too.

**Cost.** A lock file.

**Test.** `TestContextsThatAreSavedAtOnceAreAllKept`
