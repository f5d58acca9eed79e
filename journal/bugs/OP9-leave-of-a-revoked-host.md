# OP9: `leave` of a revoked host exited with 0

**Found by** a tester (a model), in "operations".

**How it showed.** The host was still counted, and blocked every rollout.

**Cause.** A revoked key was taken for proof of having left.

**Fix.** It is so only if a call to leave may have been carried out, which a file in the identity folder remembers for a repeat.

**Cost.** `leave` exits with 4 on a host that an admin has retired.

**Test.** cmd/fleetwave/testdata/leave.txtar
