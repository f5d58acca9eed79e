# CT14: a rollback of data undid a new reader, and kept the bad data

**Found by** a tester (a model).

**How it showed.** A file added a reader after bad data had shipped. `rollback`, with or without `--each`, then undid only that rollout, which changes nothing, since readers do not go back.

**Cause.** A rollback took the newest rollout, whatever it had changed.

**Fix.** For a data service, `pastNewReaders` passes over rollouts that have changed only the readers.

**Cost.** None.

**Test.** `TestARollbackOfDataPassesOverItsNewReaders`, and the script.
