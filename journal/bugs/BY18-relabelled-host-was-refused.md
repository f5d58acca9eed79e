# BY18. A relabelled host was refused its build

**Found by** a tester (a model), in "bytes".

**How it showed.** Its agent was down when it was labelled into a second service. A minute after its start it still ran nothing.

**Cause.** That of HO20, which is a steadier script for the same race.

**Fix.** That of HO20: a node ends its links when its own labels change.

**Cost.** That of HO20.

**Test.** `TestAHostThatAskedBeforeItHadItsNewLabelsIsServed` in internal/distribution/transfer.
