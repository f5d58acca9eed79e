# CN35: a deployer's long text exited with 5 at every repeat

**Found by** a tester (a model), in "connectors".

**How it showed.** `publish --failed` with 18 kB of log said "unknown, repeat it" each time.

**Cause.** Connect answers an oversized or malformed request by itself, without `Fleetwave-Fate`.

**Fix.** Every answer of Control is marked as a refusal until its request has been read.

**Cost.** None.

**Test.** `TestARequestThatWouldBeMisreadIsRefused`
