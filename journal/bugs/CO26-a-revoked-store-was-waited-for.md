# CO26: A rebooted controller waited for a store that had been revoked

**Found by** a tester (a model), in "core".

**How it showed.** A single controller never came back, since that store could not answer. Nor did a bare majority (CO43).

**Cause.** A revoked store stays in the member list, and so stayed a witness.

**Fix.** It is no witness, and its revocation counts as a retirement does for [CO14](CO14-stale-stores-vouched.md).

**Cost.** None known.

**Test.** `TestARevokedStoreIsNoWitness` and `TestTheMemberListCountsRetiredStores`.
