# OR68: a later stage's verdict moved a port back

**Found by** a tester (a model), in "order-fixes".

**How it showed.** The first stage stopped serving at its new address.

**Cause.** Only its data was kept.

**Fix.** So are its user and the addresses for clients. Two things still go back: settings that failed without a new build, since they are the fault, and a fixed `port` of the program itself, which its code or command may name.

**Cost.** None.

**Test.** `state.TestALaterStagesVerdictOnABuildLeavesTheFirstAtItsAddress`
