# LD1: the merge of a hotfix removed a held commit's change

**Found by** a tester (a model).

**How it showed.** While a commit was held, a hotfix was made on top of what hosts ran, and merged. The branch lost the held change, and `where` later called that commit live.

**Cause.** The commit that Fleetwave makes was a child of the branch's own. To git it was therefore a decision to remove the held change.

**Fix.** Its parent is now the commit before the oldest one that it leaves out. A trailer names the commit that it stands for, so builders still know which commits a ref on top of it brings. In a build's checkout it is grafted onto that commit, so `git describe` says what it did.

No parent makes such a merge exact, since the merge's base would have to be an ancestor of the branch that has the very files which hosts run. A commit without a parent would make git refuse the merge, which mends nothing.

**Cost.** Both sides of the merge have the commits since the held one. If either side has changed the same lines again, git reports a conflict. If the branch has reverted one of those commits meanwhile, the merge brings back what hosts run of it. A cherry-pick has neither trouble. Commits that an earlier builder has made keep their old parent.

**Test.** `builder.TestToMergeAHotfixKeepsTheCommitsThatHostsLack`
