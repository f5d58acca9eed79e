# CO7: Nobody was elected after the leader died in a removal

**Found by** a tester (a model), in "core".

**How it showed.** Only the controller that was being removed had the entry. It did not stand, and refused the others' shorter logs, which needed its vote.

**Cause.** The entry could reach it first.

**Fix.** The leader holds that entry back from it until it is committed. Its acknowledgement does not count for that anyway.

**Cost.** It learns of its removal one round trip later.

**Test.** `TestALeaderThatDiesInARemovalIsReplaced`.
