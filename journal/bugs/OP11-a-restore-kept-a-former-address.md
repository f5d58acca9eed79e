# OP11: a restore kept a host's former address

**Found by** a tester (a model), in "operations".

**How it showed.** `logs program` failed, also after a restart with the right `--advertise`.

**Cause.** The agent compared the flag only with its certificate.

**Fix.** A host gives its address with every renewal, and every host renews after a restore (M23).

**Cost.** None.

**Test.** cmd/fleetwave/testdata/restore-moved-host.txtar
