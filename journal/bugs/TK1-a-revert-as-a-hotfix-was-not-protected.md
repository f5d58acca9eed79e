# TK1: a hotfix that reverted a commit was undone by the next commit

**Found by** a tester (a model).

**How it showed.** An admin shipped the `git revert` of a live commit as a hotfix. `status` named no hotfix, and the next commit brought the fault back to every host.

**Cause.** The revert gave the bytes of an earlier commit, so its release was given that commit. A hotfix was recognised by having none.

**Fix.** A release says which hotfix it is, in `hotfix_commit`, and equal bytes no longer give it a commit that lacks the hotfix's change. That also holds when those bytes are shipped by name. See [the rule](../one-check-for-every-step.md).

**Cost.** A hotfix with the bytes of a commit that is waiting no longer ships that commit. The train does so afterwards.

**Test.** `state.TestAHotfixWithTheBytesOfAnEarlierCommitIsProtected`
