# TC2: `dns` took the start of a service's name for a key without a value

**Found by** a tester (a model) who read an earlier fix, on real processes.

**How it showed.** `canary.web` got an empty answer, if a host of `web` had the label `canary`.

**Cause.** CL13's fix accepted a reading whose terms end with a key, even with nothing before that.

**Fix.** The key needs a value before it.

**Cost.** None.

**Test.** `TestAServiceWhoseNameBeginsWithAKeyIsNoSelectorOfAnother`, and the script.
