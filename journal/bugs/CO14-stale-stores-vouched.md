# CO14: Stale stores vouched after another had been retired

**Found by** a tester (a model), in "core".

**How it showed.** A store was enrolled, took the marks and was retired while the others were down. Those then vouched for a log that lacked a confirmed rollback.

**Cause.** Retired stores were looked for only in the marks that were left, which had never named this one.

**Fix.** The member list counts retired stores, and each mark repeats the count. Marks with a lower count do not vouch. To refuse the retirement instead would have left no way to retire the last store.

**Cost.** A field in the member list and in marks. A leader of 0.3.0 does not repeat the count, so after a retirement in the middle of an upgrade its marks do not vouch.

**Test.** `TestStoresThatMissedTheWholeLifeOfAnotherDoNotVouch` and `TestTheMemberListCountsRetiredStores`.
