# M39: With `max_unavailable` a rollback can take until its deadline

**Found by** reading the documents.

It is what the operator chose, in the service's file. Hosts that are not healthy need no turn, the status says that the others wait for theirs, and the bound yields to the rollback's deadline. Nothing was changed.

**Test.** `rollout.TestTheBoundYieldsToTheRollbackDeadline`.
