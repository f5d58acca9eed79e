# TK15: no commit shipped while some flag changed during each rollout

**Found by** a tester (a model).

**How it showed.** A sound commit was passed over ten times in a row.

**Cause.** Due settings always went first.

**Fix.** Once three rollouts of settings have gone ahead of a commit that was built, the train leaves if it can, and takes the waiting settings along.

**Cost.** If those settings are bad, that rollout's verdict lands on the build. Secrets and restarts still always go first.

**Test.** `rollout.TestACommitShipsAlthoughSettingsChangeDuringEveryRollout`
