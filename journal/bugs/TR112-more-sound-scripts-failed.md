# TR112. More sound scripts failed

**Found by** a tester (a model), in "train-fixes-2", after the fixes of TR100 to TR104.

**Cause.** `&& return` and `|| v=1` still counted as giving up, and `xargs basename` as a check.

**Fix.** They no longer do. The test is `TestStricterChecksSpareSoundScripts`.

**What is left.** A trap that asks a server to stop, and returns over 0.2 s before it has, fails the build. That job looks like tests that nothing waits for. The log names the remedy, which is `wait`.
