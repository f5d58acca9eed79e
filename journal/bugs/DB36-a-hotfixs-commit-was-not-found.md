# DB36: neither the search nor `where` found a hotfix's commit

**Found by** a tester (a model).

**How it showed.** The hash on a live hotfix's card was unknown to both.

**Cause.** Both looked only at the branch and at tryouts.

**Fix.** They ask for hotfixes too, and `WhereHotfixed` says what has become of one and how many hosts run it.

**Cost.** None.

**Test.** `TestARollbackNamesTheHotfixThePinAndTheTryoutThatGoWithIt`.
