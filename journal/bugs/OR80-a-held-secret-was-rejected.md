# OR80: a secret that only the new build could use was rejected

**Found by** a tester (a model), in "gate-fixes".

**How it showed.** Its build ran out of time. The secret then failed on the old build, and the new one went out without it, and was barred.

**Cause.** The fix of OR67 ended the hold, and the secret then failed like any other.

**Fix.** It gets one try on the stable build, and is held again if that fails. It gets none if the train is about to try again, or a newer ship carries it.

**Cost.** A new field.

**Test.** `state.TestASecretThatOnlyTheNewBuildCanUseIsHeldAgain`
