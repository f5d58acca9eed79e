# HO28. Services' ports were not kept apart after `--data` was emptied

**Found by** a tester (a model), in "hosts".

**How it showed.** One service could connect to another's `$PORT`.

**Cause.** Programs were restarted on the old table of ports, and later starts made a new one.

**Fix.** At each start a supervisor takes the table that the folder names. If that names none, it records its own there again.

**Cost.** One more small read for each start.

**Test.** `TestATableStaysSharedAfterItsFolderWasRemoved` in internal/host/portguard.
