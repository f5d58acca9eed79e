# TR112. More sound scripts failed

**Found by** a tester (a model), in "train-fixes-2", after the fixes of TR100 to TR104.

**Cause.** `&& return` and `|| v=1` still counted as giving up, and `xargs basename` as a check.

**Fix.** They no longer do. The test is `TestStricterChecksSpareSoundScripts`.

**Later.** A trap that asked a server to stop, and returned over 0.2 s before it had, still failed the build, since that job looks like tests that nothing waits for. No guess is needed: the script's shell now waits
for such a job after the trap, for up to a minute, and goes by its status. The test is `TestAJobThatOutlivesATrapIsJudgedByItsStatus`. A job that never ends now fails its build a minute later.
