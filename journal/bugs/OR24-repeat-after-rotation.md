# OR24: a repeated `token create` was refused after a key rotation

**Found by** a tester (a model), in "orders".

**How it showed.** It exited with 4, as "a different order".

**Cause.** The digest had a value that was made with the fleet's present key.

**Fix.** If its key is taken, the order is compared under each generation's key, with the receipt's salt. One key for all time would be simpler, but a thief of it could make later tokens from a backup.

**Cost.** During an upgrade, an older leader refuses the repeat of such an order that a newer one took. So does any leader for an order of 0.3.0 once the keys have been rotated.

**Test.** cmd/fleetwave/testdata/first-answers.txtar
