# SE23: `restore` exited with 0, and no leader came

**Found by** a tester (a model), in "settings".

**How it showed.** Three empty controllers were restored while a store was down. Two went on waiting for that store.

**Cause.** Empty voters that are a majority wait for the stores, in case they have lost a decision. They did so even after an operator had given those decisions up.

**Fix.** A controller whose log ends with a restore says so to its peers, which then do not count as having lost anything. That ends with the first entry after it.

**Cost.** One field in `Standing`.

**Test.** `TestEmptyControllersFollowARestoreWhileAStoreIsAway`.
