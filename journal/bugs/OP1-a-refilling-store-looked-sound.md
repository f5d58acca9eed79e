# OP1: a refilling store looked sound

**Found by** a tester (a model), in "operations".

**How it showed.** An operator replaced the stores one at a time, and went on when `/healthz` and `doctor` were content. Kept releases were lost.

**Cause.** Both asked only whether a store was connected, and `hosts retire` took any store.

**Fix.** A store counts the builds that another has and that it should have: those that it missed, those that it lost, and those that have been on their way for ten minutes. `/healthz`, `status` and `doctor` object while there are any.
Counting every build that it lacks would raise an alarm with each commit. The first try also counted those that it had yet to hash, or to read from its bucket. They are in no danger, and a restarted store then stayed unhealthy for minutes.
`hosts retire` refuses the last holder. `hosts revoke`, which must work at once on a stolen store, is the way to give its builds up, so no flag was added.

**Later.** If the builds were lost all the same, `history` still offered them. It no longer does (`state.TestHistoryOffersNoBuildThatTheStoresHaveLost`).

**Cost.** One field each in the inventory and in `Describe`. Retiring a dead last holder takes two orders.

**Test.** `store.TestAnEmptiedStoreSaysThatItIsBehindUntilItIsFull`, `TestAStoreIsBehindByWhatItMissedLostOrHasLongLacked`, `state.TestTheLastHolderOfABuildIsRetiredOnlyOnceThatIsGivenUp`.
