# CO43: A bare majority waited for a revoked store

**Found by** a tester (a model), in "core".

**How it showed.** With one controller down, another rebooted, and never voted again.

**Cause.** That of [CO26](CO26-a-revoked-store-was-waited-for.md).

**Fix.** As there.

**Cost.** As there.

**Test.** `TestARevokedStoreIsNoWitness`.
