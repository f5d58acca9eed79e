# SE46: a build shipped with a file that had been replaced

**Found by** `explore`, with the seed 56020128.

**How it showed.** A held file replaced one that was due, went out with a build, and was rolled back. The next build had the first file.

**Cause.** Since the fix of SE44 the first went on waiting.

**Fix.** It is forgotten when the held one is rejected. The checker of `explore` no longer excuses a replaced file on a new build.

**Cost.** None.

**Test.** `state.TestAReplacedFileDoesNotTakeThePlaceOfAHeldOneThatIsRolledBack`, `explore.TestNoNewBuildShipsWithSettingsThatWereReplaced`
