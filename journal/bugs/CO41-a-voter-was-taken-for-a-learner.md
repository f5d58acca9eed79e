# CO41: A stale controller took a voter for a learner

**Found by** a tester (a model), in "core".

**How it showed.** It had missed a promotion, and returned as the leader died. The two elected nobody.

**Cause.** That of [CO1](CO1-no-leader-after-a-replacement.md).

**Fix.** As there.

**Cost.** As there.

**Test.** `TestAControllerThatMissedAReplacementVotesForTheNewMember`.
