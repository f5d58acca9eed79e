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

## What that broke

Whether the failure of a `<(...)` counted then depended on whether it came before its reader ended, and CI saw a row of the tests pass that should fail. The outer shell now waits for those that are running,
and their failures count unless the statement handles them. It waits 10 s at most, which a build with `<(tail -f log)` pays once. A later failure is still missed.
`wait -n` removes one mark, and not those of all the jobs that have ended (TR89, found by reading).

One that is still running after those 10 s now fails the build, with the remedy, since nobody knows how it will end. `<(tail -f log || true)` is no longer waited for.
The test is `TestASubstitutionThatOutlivesTheScriptIsNotTakenForASuccess`.
