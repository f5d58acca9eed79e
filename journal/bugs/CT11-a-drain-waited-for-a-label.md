# CT11: `hosts drain --wait` followed the label, and not the hosts

**Found by** a model tester, on real processes.

**How it showed.** A drained host was relabelled during the wait. The command said "Drained" at once, while its program was still saving.

**Cause.** Each poll evaluated the selector again, and an empty list counted as done.

**Fix.** The command finds the hosts just before and after its order, and then waits for those by name. A host that vanishes is an error.

**Cost.** Two more requests.

**Test.** The script in `test/regressions`, and `drain-relabelled.txtar`.
