# CO135. An aborted commit shipped past a new check

**Found by** a tester (a model), in "core-fixes-2", who tried to break the fix of [CN160](CN160-a-built-commit-skipped-a-new-check.md). That page has the cause and the mend, and the tester's script shows it.
