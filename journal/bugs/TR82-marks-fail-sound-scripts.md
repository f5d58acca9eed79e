# TR82. Marks that are left fail sound scripts

Found by a tester (a model), in "gate-fixes".

## How it showed

`(a & wait -n)` failed, and so did `read v < <(...) || true`. A job that was never killed kept a build running until its timeout.

## Cause

The fixes of CN110, CN114 and K10 knew of neither `wait -n` nor of a `<(...)` that outlives its command, and waited without a bound.

## Fix

`wait` with an option removes the marks of jobs that have ended. A late `<(...)` does not count. A script that kills other jobs waits a minute for one that is left, and then fails with the remedy.

## Cost

None.

## Test

`TestSoundScriptsDoWhatTheyDid` in internal/support/script.
