# CO90: `keep` dropped an approval that the backup had

**Found by** a tester (a model), in "core-3".

**How it showed.** The approved release had left its gate.

**Cause.** `keep` emptied the gates.

**Fix.** A release stays at its gate if the goal still names it as good in the stage before. That was not enough, since the floor that `keep` sets then held it up. It now passes that floor, unless a build was rolled back.

**Cost.** None.

**Test.** `state.TestKeepLeavesAnApprovedReleaseAtItsGate`
