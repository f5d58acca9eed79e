# OR29: `apply` of several services exited with 4 after changing one

**Found by** a tester (a model), in "orders".

**How it showed.** The second service's secret had not been set.

**Cause.** A command of several orders had its last order's exit code.

**Fix.** One place turns 4 into 5 if any of the orders was carried out. `apply` also checks secrets before its first order.

**Cost.** None.

**Test.** cmd/fleetwave/testdata/first-answers.txtar
