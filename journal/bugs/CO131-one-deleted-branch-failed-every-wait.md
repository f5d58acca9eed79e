# CO131. One deleted branch failed every wait

**Found by** a tester (a model), in "core-fixes-2", who tried to break the fix of [CN157](CN157-the-wait-passed-over-another-branch.md). That page has the cause and the mend, and the tester's script shows it.
