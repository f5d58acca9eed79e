# CN49: groups that are numbers were dropped

**Found by** a tester (a model), in "connectors".

**How it showed.** A sign-in lacked the role of group 4711.

**Cause.** A list with a number was taken for one name.

**Fix.** Each item is read by itself.

**Cost.** None.

**Test.** `TestGroupsAreFoundOrTheirAbsenceIsExplained`
