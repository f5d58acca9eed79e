# CN36: `where --wait 0s` exited with 0 for a failed commit

**Found by** a tester (a model), in "connectors".

**How it showed.** So did a negative wait.

**Cause.** Zero stood for no flag.

**Fix.** `checkCommandLine` refuses every duration below a millisecond, but for `--bake`, where zero has a meaning.

**Cost.** `watch --timeout 0` must leave the flag out.

**Test.** `TestValuesThatWouldBeTakenForNoneAreRefused`
