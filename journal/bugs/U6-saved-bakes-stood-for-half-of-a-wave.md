# U6: A build that rebooted up to half of a wave succeeded on saved bakes

**Found by** a model that read the journal.

**How it showed.** Three of a first wave's six hosts rebooted during the last bake. Their saved bakes stood, and the rollout succeeded at once.

**Cause.** Saved bakes were refused only if most of a wave had rebooted, which is far more than chance explains.

**Fix.** They stand only for one host of a wave, or for 5% of it. With more reboots, each of those hosts must serve a whole bake again, and a second loss counts as a failure.

**Cost.** A rolling reboot of over 5% of a wave during one rollout adds a bake to it.

**Test.** `rollout.TestAWaveWithMoreRebootsThanChanceExplainsBakesAgain`.
