# CN142: an enrolment ignored another fleet's token

**Found by** a tester (a model), in "report-fixes".

**How it showed.** `--enrol-only` exited with 0, and the host stayed in its first fleet.

**Cause.** The token was never read if the folder had credentials.

**Fix.** Its fingerprint must be that of one of the fleet's roots.

**Cost.** If the keys have been rotated while the host was off, and no controller answers, a new token of its own fleet is refused too.

**Test.** cmd/fleetwave/testdata/other-keys.txtar
