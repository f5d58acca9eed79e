# CO47. Emptying `--data` deleted the lasting home

**Found by** a tester (a model), in "core".

**How it showed.** A program that kept its file in `$HOME` served without its writes.

**Cause.** Homes were inside `--data`.

**Fix.** That of [HO23](HO23-services-swapped-users.md). If the identity folder is a mount point, or a large home would have to cross disks, it is still inside.

**Cost.** That of HO23.

**Test.** `TestUsersAndHomesOutliveTheAgentsDataFolder` in internal/host/volume.

**Later** the homes of an identity folder that is a mount point were put inside it. That was undone: see [HO80](HO80-homes-inside-the-identity-folder.md).
