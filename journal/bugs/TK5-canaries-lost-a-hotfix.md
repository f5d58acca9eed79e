# TK5: each new commit took a hotfix off the canaries

**Found by** a tester (a model).

**How it showed.** While a hotfix was unmerged, canaries ran every new commit, and served clients without the fix.

**Cause.** Only the train asked whether a tree had the hotfix.

**Fix.** No run, probe or round starts on a tree that lacks an open hotfix, and those under way are cancelled when the hotfix starts. There is one exception. Once the branch has the change, and a tree with it fails or a suspect is waiting, older trees are run to find the bad commit. Without that, the merge itself could never ship.

**Cost.** Commits that are merged before the hotfix get their first run only with it. During such a search a group of canaries lacks the fix for one bake at a time.

**Test.** `state.TestCanariesKeepAHotfix`
