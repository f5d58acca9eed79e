# HO55. A root image's files were not handed back if it ran before the upgrade

**Found by** a tester (a model) that tried to break the fixes for data folders.

**How it showed.** As in HO27.

**Cause.** No user had been noted, so the folder's owner was taken for the last one.

**Fix.** Without a note, all files of the service's ids are handed over.

**Cost.** The first start of such a container after the upgrade walks its folder.

**Test.** `TestTheFilesOfEveryFormerUserAreHandedOver` in internal/host/supervisor.
