# CO82: an aborted release went out again ahead of its fix

**Found by** a tester (a model), in "core-3".

**How it showed.** After the thaw, the whole stage got it on its old approval.

**Cause.** It stayed at its gate as it was.

**Fix.** It is held there once anything newer is on its way. With nothing newer, a thaw still means another try.

**Cost.** None.

**Test.** `state.TestAnAbortedReleaseDoesNotGoOutAheadOfItsFix`
