# GE10: after a restore, an aborted release went out on its old approval

**Found by** reading the fixes (a model), and reproduced in the state machine.

**How it showed.** A release was approved, backed up, and aborted in its stage. After a restore, `keep --thaw` sent it there again. A freeze, and the pause of a rollout with no wave or its last (OR83), were lost in the same way.

**Cause.** None of those orders changes what hosts run, so no goal showed them.

**Fix.** The goal says whether the service is frozen or its rollout paused, and which waiting releases were aborted. `keep` brings those back. Dropping every approval was the old rule, and is CO90. Never thawing while a release waits would make `--thaw` useless with stages. The reasons stay out of the goal, which every host can read.

**Cost.** Each freeze, thaw, pause and resume now makes a new goal. One that 0.3.0 made shows none of this.

**Test.** `state.TestAnAbortInALaterStageOutlastsARestore`, `TestKeepThawsOnlyIfNoLostFreezeStillHeld`, `TestAPauseOfAnyWaveOutlastsARestore`
