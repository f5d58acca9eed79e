# DB31, DB32: a single run and a secret's rollout were shown as a build's

**Found by** a tester (a model).

**How it showed.** Abort promised a return to the earlier build, and killed a migration halfway (DB31). A secret's rollout was shown as that of the build, and Abort rejected the secret without a word of it (DB32).

**Cause.** The page knew only a program's rollout.

**Fix.** The dialog shows the controllers' preview of the abort: see [the controllers say what an order would do](../the-controllers-say-what-an-order-would-do.md). The title, the progress, the buttons and the verdict name the run or the secret.

**Cost.** None.

**Test.** `TestAnAbortSaysThatItStopsASingleRun` and `TestASecretsRolloutIsNotShownAsABuilds`, in Chromium.
