# CN117. The `http` front answered 502 when a program renewed its HTTP/2 connection

**Found by** a tester (a model) of the fronts and containers.

**How it showed.** About 25 of 10,000 POSTs to nginx failed.

**Cause.** The transport repeats a request that the program has not taken only if it can read the body again.

**Fix.** The front keeps the first MiB of a body until the answer begins.

**Cost.** That memory, and one copy. It was not timed.

**Test.** `TestARequestThatTheProgramHasNotTakenIsSentAgain` in internal/host/proxy.
