# CN178: a revert that had been refused still merged itself

**Found by** a tester (a model), in "connectors-5".

**How it showed.** After a rollback and a thaw, `where` said that the commit might be the fix, and was not reverted. Its pull request was set to merge again, and the fault returned.

**Cause.** A proposal never looked at its revert's refusal.

**Fix.** Any refusal by the rules makes it obsolete, so it is closed. A builder's does not, since that may pass with the next commit.

The pull request is thus closed at the rollback already, so the tester's script now accepts that in place of auto-merge being turned off.

**Cost.** If the reason passes, `rebuild` must propose it again.

**Test.** `state.TestAProposalIsObsoleteOnceItsReasonHasGone`
