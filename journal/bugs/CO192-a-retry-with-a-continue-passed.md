# CO192. A retry loop with a `continue` or a `return` shipped a failure

**Found by** a tester (a model), in "last-test".

**How it showed.** Every try of `./check && break || sleep 1` failed, in a loop that also had a `continue` or a `return 1`. The commit reached every host.

**Cause.** The fix of TR130 left a loop with any other way out to bash.

**Fix.** Only another `break` counts. It alone can leave after a success, and come to the loop's end with the status of an earlier try. A `return` never comes there, and a `continue` only once the tries have run out.

A tester (a model) then found that the `break` of an inner loop counted too (CO221). It no longer does, unless it has a number.

**Cost.** Such a loop now has the limit of [TR152](TR152-sound-scripts-that-fail.md) too.

**Test.** `script.TestToSleepDoesNotDealWithTheFailureOfALastTry`
