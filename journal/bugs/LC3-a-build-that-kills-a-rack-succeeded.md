# LC3: Under `ignore_silent`, a build that took down a whole rack succeeded

**Found by** a model, while checking the promises. A model tester's random runs then showed it in 3 of 4 chances.

**How it showed.** A build was healthy on a rack, and then took all of its hosts down at once. The rollout succeeded without the rack.

**Cause.** `lookForOutages` took a rack that fell silent at one moment for a power cut, and let it leave the count. The two histories look the same.

**Fix.** The exception is gone. The rollout makes way for a second try, which begins with another whole rack. See [the rule for the count](../count.md).

**Cost.** A rack that is lost during a rollout costs that rollout.

**Test.** `rollout.TestABuildThatTakesDownWholeRacksIsTriedOnOneMoreAndThenWaitsForAPerson`, and the explorer's `demandThatAKillerIsStopped`, which no longer excuses a whole rack.
