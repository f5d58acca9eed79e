# OR69: a stale `apply` passed while an old controller led again

**Found by** a tester (a model), in "order-fixes".

**How it showed.** It took back a bake time and an approval.

**Cause.** Changes were noted by checksums that 0.3.0 does not compute.

**Fix.** They are noted both ways.

**Cost.** Up to twice as many entries of 30 bytes or so.

**Test.** `state.TestAChangeIsAlsoNotedAsTheLastReleaseReadsIt`
