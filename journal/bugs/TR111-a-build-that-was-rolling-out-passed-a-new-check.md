# TR111. A build that was rolling out passed a new check

**Found by** a tester (a model), in "train-fixes-2", who tried to break the fix of [CN160](CN160-a-built-commit-skipped-a-new-check.md). That page has the cause and the mend, and the tester's script shows it.
