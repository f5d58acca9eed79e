# CO21: A leader kept leading for a relay that had no hosts

**Found by** a tester (a model), in "core".

**How it showed.** The leader reached only a relay without hosts, and the followers the one that had them all. `rollback` exited with 0, and every host served the barred build.

**Cause.** A relay heard only a leader that it could reach itself. The one remedy was to choose another leader, by counting regions, and here that was a tie.

**Fix.** A relay or store that hears no leader, and cannot reach some controller, connects to that one by way of another. The one in between copies bytes, and only to the leader that it follows. The two ends shake hands as usual, so no trust changes.

Counting hosts in place of regions was weighed first. It cannot help when no one controller reaches every relay, it would give up a second store for a single host, and a stolen relay could choose the leader with a false count.
A detour does not count as reach, so a leader still makes way for a follower that needs fewer.

**Cost.** A new protocol, `fleetwave-detour/1`, which both the relay and the controller in between must have. While a relay hears no leader and a controller is down, it makes about one more handshake a second with each of the others. A detour begins about 8 s after packets stop, and stays until its term ends or it breaks.

**Test.** `TestALeaderThatIsOutOfReachIsHeardByWayOfAFollower`.
