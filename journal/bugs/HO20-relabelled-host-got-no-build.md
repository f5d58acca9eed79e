# HO20. A relabelled host did not get its new service's build

**Found by** a tester (a model), in "hosts".

**How it showed.** It reached the stores with its old certificate, renewed that within a second, and was still fetching 45 s later.

**Cause.** A link keeps the certificate that it was made with, and a store ends only links that are older than the wish.

**Fix.** A node ends all its links when its own labels change.

**Cost.** Transfers to and from that host pause until it has connected again.

**Test.** `TestAHostThatAskedBeforeItHadItsNewLabelsIsServed` in internal/distribution/transfer.
