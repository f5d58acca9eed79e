# HO51. A hung `--volumes` kept a service without data from restarting

**Found by** a tester (a model) that tried to break the fixes for data folders.

**How it showed.** Each start waited for that disk.

**Cause.** The first fix of HO23 put homes under `--volumes`.

**Fix.** Homes are beside the identity folder, without which no agent runs.

**Cost.** They take room on the identity's disk.

**Test.** `TestUsersAndHomesOutliveTheAgentsDataFolder` in internal/host/volume.
