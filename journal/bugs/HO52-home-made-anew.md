# HO52. A home was made anew when `--volumes` was not mounted

**Found by** a tester (a model) that tried to break the fixes for data folders.

**How it showed.** A program that kept its state there served empty.

**Cause.** The first fix of HO23 put homes under `--volumes`.

**Fix.** Homes are beside the identity folder, without which no agent runs.

**Cost.** They take room on the identity's disk.

**Test.** `TestUsersAndHomesOutliveTheAgentsDataFolder` in internal/host/volume.
