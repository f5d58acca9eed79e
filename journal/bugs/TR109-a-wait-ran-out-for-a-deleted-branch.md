# TR109. A wait ran out for a deleted branch

**Found by** a tester (a model), in "train-fixes-2", who tried to break the fix of [CN157](CN157-the-wait-passed-over-another-branch.md). That page has the cause and the mend, and the tester's script shows it.
