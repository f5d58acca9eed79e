# CO52: A relay or store that moved while there was no leader was never found

**Found by** a tester (a model), in "core-2".

**How it showed.** A relay started with a new `--advertise` while the controller was down. No host found it, and a rollback reached none. A store that moved and a rebooted controller waited for each other.

**Cause.** A node announced its address once, at its start. Controllers called a store only at the address in the member list, which only a leader can change.

**Fix.** A move counts as a renewal that is due, so it is repeated until a leader has recorded it. The node listens on the new port meanwhile. A store also gives the address in its greeting, and controllers call it there.

**Cost.** One field in the greeting.

**Test.** `moved-in-an-outage.txtar`.
