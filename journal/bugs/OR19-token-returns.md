# OR19: a revoked token returned, with another role

**Found by** a tester (a model), in "orders".

**How it showed.** Once a key had been forgotten, it made the same token again. A viewer's revoked token then enrolled an admin.

**Cause.** A token followed from the caller's name and the key alone.

**Fix.** It has a random salt too, which only the receipt keeps.

**Cost.** During an upgrade, an older leader refuses the repeat of such an order that a newer one took. So does any leader for an order of 0.3.0 once the keys have been rotated.

**Test.** cmd/fleetwave/testdata/forgotten-key.txtar
