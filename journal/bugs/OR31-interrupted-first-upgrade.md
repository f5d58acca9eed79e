# OR31: an interrupted first `upgrade` exited with 4

**Found by** a tester (a model), in "orders".

**How it showed.** The rollout that records the installed agents went on, and succeeded.

**Cause.** Every failure of that step was called a refusal.

**Fix.** An unknown outcome stays one, with the key.

**Cost.** None.

**Test.** `cli.TestAFirstUpgradeWithoutAnAnswerIsNotCalledRefused`
