# OT15: A lost service's hosts seemed to run nothing

**Found by** a tester (a model), on real processes.

**How it showed.** After `keep`, `status` said 0 of 3 healthy, and a drain stopped two hosts at once.

**Cause.** The leader dropped the aggregates of services that it lacked, and relays do not send an unchanged one again.

**Fix.** After a loss the leader keeps them. That works with relays of every version, which a change in the relay would not.

**Cost.** Some memory, within each relay's existing limit.

**Test.** `TestWhatRelaysSayOfALostServiceCountsOnceItIsBackOnRecord`.
