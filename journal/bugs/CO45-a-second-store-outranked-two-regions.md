# CO45: A leader kept leading for a second store while two regions heard no rollback

**Found by** a tester (a model), in "core-2".

**How it showed.** The leader reached one relay and both stores, and the followers three relays and one store. The hosts of two regions stayed on a barred build.

**Cause.** No controller reached everything, so any choice of leader left something out.

**Fix.** That of [CO21](CO21-a-relay-that-could-not-reach-the-leader.md). The leader keeps both stores, and the relays reach it through a follower.

**Cost.** As there.

**Test.** As there.
