# CO47. Emptying `--data` deleted the lasting home

**Found by** a tester (a model), in "core".

**How it showed.** A program that kept its file in `$HOME` served without its writes.

**Cause.** Homes were inside `--data`.

**Fix.** That of [HO23](HO23-services-swapped-users.md). If the identity folder is a mount point, or a large home would have to cross disks, it is still inside.

**Cost.** That of HO23.

**Test.** `TestUsersAndHomesOutliveTheAgentsDataFolder` in internal/host/volume.

**Later** the homes of an identity folder that is a mount point were put inside it. That was undone: see [HO80](HO80-homes-inside-the-identity-folder.md).

**Then** one rule replaced the search for a safe place: a home that has files is recorded beside the identity, as a `run.data` folder is, and no program starts without it. That holds wherever the home is,
so it also covers what was left of HO53 and HO58, and a home in a former `--data` is found again. A home without files has no record, and blocks nothing. The agent looks for first files every second, and `drain` once its programs have gone.
Supervisors do not, since those of 0.3.0 could not. Homes also go beside a mounted identity now if `--data` is on that same disk, where they would last no longer.

The cost: where homes must be in `--data`, emptying that stops a service that has only a log there, until its record is removed. A first file goes unrecorded if the power fails within the second, or while the agent is down, and `--data` is emptied before the next start.
The tests are in internal/host/volume/homerecord_test.go. Among them is the one that went with the undone fix.
