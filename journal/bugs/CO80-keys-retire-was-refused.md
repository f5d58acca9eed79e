# CO80: `keys retire` was refused for a revoked server, and on a repeat

**Found by** a tester (a model).

**How it showed.** It exited with 4 for want of a revoked relay. So did the repeat of a finished one after the next rotation.

**Cause.** It probed every listed server, before it looked for a receipt.

**Fix.** It probes no revoked server, and none for a repeat.

**Cost.** None.

**Test.** `keys-retire-again.txtar`.
