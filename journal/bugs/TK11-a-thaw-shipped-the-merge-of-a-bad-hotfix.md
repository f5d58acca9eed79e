# TK11: a plain thaw shipped the merge of a hotfix that had been rolled back

**Found by** a tester (a model).

**How it showed.** A hotfix was merged and then rolled back. A plain `thaw` was accepted, and the merge took the same fault to every host.

**Cause.** The check looked for the commit of the release that was rolled back, and a hotfix has none.

**Fix.** Its carriers count as its commits. Builders go on looking for them until the thaw, so a merge after the rollback does not pass for the fix either.

**Cost.** None.

**Test.** `state.TestTheMergeOfAHotfixThatWasRolledBackIsNoFix`
