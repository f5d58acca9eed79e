# OP47: `keep` moved a host that had yet to come back on record

**Found by** a tester (a model), in "operations-3".

**How it showed.** A host of the first stage went to the last stage's build, and back. After `keys rotate` it never came back.

**Cause.** Stages were made of the hosts on record, and the newest hosts had the last turns to show their certificates.

**Fix.** A host that is not on record stays in the stage that the goal gives it. One whose key the restore has forgotten calls at once, and takes no turn.

**Cost.** All newer hosts call together. One that is off until the keys have been rotated must still enrol again, since a thief of the former keys could make its certificate.

**Test.** `state.TestKeepLeavesAForgottenHostInItsStage`. Only the tester's script shows the turns.
