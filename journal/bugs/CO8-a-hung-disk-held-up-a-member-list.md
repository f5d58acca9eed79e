# CO8: A host or relay with a hung disk ignored a rollback

**Found by** a tester (a model), in "core".

**How it showed.** After any change of the member list, such a node fell silent.

**Cause.** The list was saved in the loop that follows goals, under the lock that adopting the next one needs.

**Fix.** A list is put in force under a lock of its own. Hosts and relays wait 2 s for any write to their identity folder, which then goes on in the background. That covers certificates and roots too. Controllers and commands still wait, since they rely on the file.

**Cost.** On a hung disk, 2 s for each change.

**Test.** `TestAHungDiskDoesNotHoldUpAHostOrARelay`.
