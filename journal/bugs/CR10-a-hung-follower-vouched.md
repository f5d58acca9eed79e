# CR10: A follower with a hung disk vouched for old disks

**Found by** a tester (a model), by reading the boot guard.

**How it showed.** A follower's disk hung during a rollback. The other two came back with old disks, waited for no store, and the rollback was lost.

**Cause.** Any peer that said that it had a leader switched the wait off. Raft's loop was stuck in a write, so that follower never forgot its leader.

**Fix.** The wait no longer asks whether there is a leader. A fleet that truly has one has a majority that is sound, so the count of rebooted voters says the same. See [waiting-for-every-store](../waiting-for-every-store.md), which also has the cost.

**Test.** `TestAFollowerWhoseDiskHangsDoesNotEndTheWaitForTheStores`, the flaw `BELIEVES_A_FOLLOWER` of `reboot.pml`, and the script CR10.
