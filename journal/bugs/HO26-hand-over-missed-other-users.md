# HO26. A hand-over missed the files of an image's other users

**Found by** a tester (a model), in "hosts".

**How it showed.** After `user: daemon` was added, the program could not read what its entry point had given to user 999.

**Cause.** Only the files of the top folder's owner were handed over.

**Fix.** Those of every id in the service's block are.

**Cost.** None.

**Test.** `TestTheFilesOfEveryFormerUserAreHandedOver` in internal/host/supervisor.
