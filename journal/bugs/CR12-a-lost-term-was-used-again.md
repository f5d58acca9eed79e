# CR12: A lost term was used again, and hid the loss

**Found by** a tester (a model), by reading the boot guard.

**How it showed.** Controllers that started twice from one copy elected leaders in the same term. Once the new log was as long as the lost one, the returning store's mark seemed to be in it.

**Cause.** A mark is only a term and an index, and the term after a start depended only on the disks.

**Fix.** They no longer start without that store. And a controller that starts beside disks that may all be old skips 1 to 1,000 terms at random, so that an absent controller's entries are not taken for the new leader's. See [waiting-for-every-store](../waiting-for-every-store.md), which also has the cost.

**Test.** `TestControllersThatStartTwiceFromOneCopyUseOtherTerms`, `TestAMajorityThatHasRebootedWaitsForTheStoreThatHadTheLastDecision`, and the script CR12.
