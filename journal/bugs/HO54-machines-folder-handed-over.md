# HO54. Taking `user: root` out handed over a folder of the machine's

**Found by** a tester (a model) that tried to break the fixes for data folders.

**How it showed.** Every file of root in it changed its owner.

**Cause.** The fix of HO7 took any recorded folder to be wholly the service's.

**Fix.** The record says whether the folder had files of one of the machine's users before. A change of user is then refused, before anything stops.

**Cost.** That holds too for a folder that a service with `run.user` filled before the upgrade.

**Test.** `TestOnlyAServicesOwnFolderIsHandedToAnotherUser` in internal/host/volume.
