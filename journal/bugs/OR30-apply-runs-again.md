# OR30: `apply` ran again under a used key

**Found by** a tester (a model), in "orders".

**How it showed.** With a second service in the file, the first order ran again, and undid a later change.

**Cause.** One service had the key K, and each of several K/NAME.

**Fix.** A file's first service always has K, and each order carries a digest of the whole file.

**Cost.** Controllers of 0.3.0 ignore the digest.

**Test.** cmd/fleetwave/testdata/first-answers.txtar
