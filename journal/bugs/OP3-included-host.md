# OP3: an included host stayed out of a running rollout

**Found by** a tester (a model), in "operations".

**How it showed.** A host was excluded and included again. The build did not start there, and the rollout succeeded on "2 of 2".

**Cause.** Hosts only ever left the count.

**Fix.** The service remembers who left it, and they count again once they are included or have their labels back.

**Cost.** A new stored field.

**Test.** `TestAHostThatIsPutBackCountsInTheRunningRolloutAgain`
