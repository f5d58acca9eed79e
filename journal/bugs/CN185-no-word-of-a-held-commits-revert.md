# CN185: services that held a culprit never announced its revert

**Found by** a tester (a model), in "connectors-5".

**How it showed.** Six services sent `commit.held`, and most sent nothing more.

**Cause.** Only the service that had decided to revert announced it.

**Fix.** So does any that holds the commit.

**Cost.** `commit.reverted` now also follows a person's revert of a held commit.

**Test.** `state.TestTheRevertOfAHeldCommitIsAnnouncedWhoeverMadeIt`
